# A denied fence name blocked every catch-up

Model-made tests of 0b923a3e found it.

**Symptom.** A catalog that allowed only the source table failed each later run with status 403.

**Cause.** The fenced name was loaded first.

**Fix.** It is loaded only if the source's name lacks the table, and a denial in `adopt` means that the source cannot be fenced.

**Test.** `RestSourceTest`.
