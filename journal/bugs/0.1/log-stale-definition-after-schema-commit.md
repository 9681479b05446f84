# Appends followed an outdated definition

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A transaction dropped a column and added one of the same name. The handle's next append wrote under the old field id, was acknowledged, and read as null.

**Cause.** The handle did not record the definition of its own compound commit. More generally, no request stated the definition that it was computed from, so a
handle that only appends never learned of any schema change, and no committer could refuse its files.

**Fix.** The handle records that definition. A request carries `required_definition_version`, and the refusal carries the current definition. The client evaluates the
write's `DefinitionCheck` on it, and either sends the request again or reports a conflict. The default check rejects a name that belongs to another field.

A comparison of names in the committer was rejected: two renames can restore a mapping, so a delayed copy of a refused request could land. A version never returns.

**Cost.** One more round trip for each handle's first commit after an `alter`. Released servers ignore the condition, so a client of one reads the head before each
commit. That leaves the time between the read and the commit open, until the servers are upgraded.

**Test.** `DefinitionCheckTest`.
