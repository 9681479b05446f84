# merge-refused-beside-streams

- **Found by:** Model-made tests and a review of the journal.
- **Symptom:** **Open, as a limit.** A statement is refused after 12 lost holds, or after four runs if its source reads its target. It changes nothing.
- **Cause:** Its last round, or its whole run, takes longer than the reservation, which is 10 s by default. From the seventh lost hold on, each has that length.
- **Built and discarded:** A rerun under a hold of three times its duration, within the reservation and the table's budget of holds. The expected failure then passed. Five merges of a `count(DISTINCT)` of
  their 5-million-row target ran beside one appending Spark session, on 3 cores and a local disk, once for each build:

  | | Merges committed | Slowest append |
  |---|---|---|
  | Without the hold | 0 | 1.4 s |
  | With it | 4 | 9.4 s, and three more of over 8 s |

  That breaks the promise that such a statement delays no append, and one merge still failed. `spark.tablelog.rerunReservation` already offers this trade.
- **Proof:** The result must equal a run on the version before the commit. For an arbitrary query, that needs a whole run without a conflicting commit. Streams that commit more often leave no such period unless they wait.
  Only a form that the planner can update incrementally avoids both the failure and the delay.
- **Cost:** None.
- **Test:** `RowChangeJobTest.namesTheRemedyWhenNoRoundFitsInAHold` and `namesTheRemedyWhenItsOwnSourceKeepsChanging`. `commitsBesideAStreamAlthoughItsSourceReadsTheWholeTarget` is the expected failure.
