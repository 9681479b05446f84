# A catch-up kept old comments

Model-made tests of 0b923a3e found it.

**Symptom.** A comment that the source had changed or removed stayed.

**Cause.** The table's properties, which include comments, overrode the source's.

**Fix.** Comments follow the source, except those whose keys a step records as set by `--property`. Release 0.2.0 recorded none, so the table comment of its migrations stays.

**Test.** `ConversionTest.takesCommentsFromTheSourceUnlessTheUserHasSetThem`.
