# Unpaired surrogates made a table unloadable

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** Two added columns differed only in an unpaired surrogate. The commit succeeded, and every new process then failed with a duplicate field name.

**Cause.** The definition was validated before protobuf wrote `?` for each surrogate.

**Fix.** Field names, properties and operations refuse unpaired surrogates, as batch ids did. A stored definition that repeats a name with `?` decodes with the
field id as a suffix, so affected tables open again. A committer accepts no new one.

**Cost.** None.

**Test.** `UnpairedSurrogateTest`.
