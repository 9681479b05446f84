# hold-counted-as-expired

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** `tablelog_hold_duration_seconds` counted some holds as `expired`, with their whole duration, although their holders committed.
- **Cause:** Only the answer to a request that asked for another hold ended the timer.
- **Fix:** Any commit of the holder ends it. A hold that expires while the holder's log object is being written still counts as `expired`.
- **Cost:** None.
- **Test:** `TableServerTest.countsAHoldAsCommittedIfTheLastRequestAsksForNone`.
