# flink-cut-over-accepts-earlier-job-savepoint

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** After `adopt`, a job was accepted with the savepoint from which a later run had continued, and doubled that run's rows.
- **Cause:** `CutOverCheck` compared only the positions of the savepoint's own job id.
- **Fix:** It also considers higher checkpoint ids of other jobs with the same operator id.
- **Cost:** An unrelated job with the same operator id requires `tablelog.verified-checkpoint-id`.
- **Test:** `CutOverTest.refusesASavepointThatALaterRunHasContinued`.
