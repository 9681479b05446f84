# `read-version` confirmed a table that had taken the name

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** Another job published a reload by two renames. An overwrite with `read-version`, or from a checkpoint, then erased it.
- **Cause:** Both tables had a version of that number. A checkpoint's scan of another directory counted as unrelated.
- **Fix:** A session remembers from which table `current_version` or `VERSION AS OF` gave it a number. A checkpoint's scan under the target's name counts like one of a dropped table.
- **Still open:** A number from another session, which does not say of which table it is. Refusing every number that a former table may have had, as the change feed does, would refuse all declarations on a table that is reloaded in this way.
- **Why no rule can tell:** Take a job that got the number 1 from the former table, and one that got it from the new table before its rename. Both send the same statement from a new session, and find the same objects in storage, because a read writes nothing. The first must be refused, and the second must commit. So a refusal of numbers below the rename's version is wrong too.
- **Cost:** A session keeps up to 1,000 such versions.
- **Test:** `EarlierReadTest.refusesADeclaredVersionThatTheSessionGotFromAnotherTable` and `refusesACheckpointOfATableThatHadTheName`. `refusesADeclaredVersionThatAnotherSessionGotFromAnotherTable` is expected to fail, and `acceptsADeclaredVersionThatAnotherSessionGotBeforeTheRename` is its valid counterpart.
