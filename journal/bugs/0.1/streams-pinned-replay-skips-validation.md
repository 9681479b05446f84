# A replay overwrote a concurrent update

- **Found by:** A model tester.
- **Symptom:** The remaining merge of a replay overwrote an `UPDATE` that had committed after the replay was planned. No release had it.
- **Cause:** The replay [read an earlier version](streams-foreachbatch-replay-reads-own-commit.md) with time travel, which is not validated.
- **Fix:** That read is validated against all commits after the head on which the replay was planned. It costs nothing.
- **Test:** `ReplayReadTest.validatesTheReadsOfAReplayAgainstLaterCommits`.
