# A replay read its own commit after columns were added

- **Found by:** A model tester.
- **Symptom:** The [remaining write of a replay](streams-foreachbatch-replay-reads-own-commit.md) still lost its rows if columns had been added out of schema order.
- **Cause:** `PinReplayReads` gave those columns other field ids than the table had, and took them for replaced ones.
- **Fix:** It ignores the id of a field that the earlier version lacks.
- **Test:** `ReplayReadTest.givesTheRemainingWriteTheOriginalRows`.
