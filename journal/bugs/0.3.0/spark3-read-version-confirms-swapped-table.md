# `read-version` confirmed a table that had taken the name

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** Another job published a reload by two renames. An overwrite with `read-version`, or from a checkpoint, then erased it.
- **Cause:** Both tables had a version of that number. A checkpoint's scan of another directory counted as unrelated.
- **Fix:** A session remembers from which table `current_version` or `VERSION AS OF` gave it a number. A checkpoint's scan under the target's name counts like one of a dropped table.
- **Numbers from another session:** They do not say of which table they are. One that a former table of the name may have had is refused, as in the change feed. The procedure `version_token` returns a declaration with the table's id, which any session can check.
- **Why a number cannot suffice:** Take a job that got the number 1 from the former table, and one that got it from the new table before its rename. Both send the same statement from a new session, and find the same objects in storage, because a read writes nothing. The first must be refused, and the second must commit.
- **Cost:** A session keeps up to 1,000 such versions.
- **Test:** `EarlierReadTest.refusesADeclaredVersionThatTheSessionGotFromAnotherTable` and `refusesACheckpointOfATableThatHadTheName`. `refusesADeclaredVersionThatAnotherSessionGotFromAnotherTable` and its valid counterpart `acceptsADeclaredVersionThatAnotherSessionGotBeforeTheRename` cover the token.
