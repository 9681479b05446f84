# merge-refused-beside-streams

- **Found by:** Model-made tests and a review of the journal.
- **Symptom:** **Open, as a limit.** A statement is refused after 12 lost holds, or after four runs if its source reads its target. It changes nothing.
- **Cause:** Its last round, or its whole run, takes longer than the reservation, which is 10 s by default. From the seventh lost hold on, each has that length.
- **Fix:** None was built. A serializable commit needs a period without conflicting commits as long as that work, and the reservation is the limit that users set on the delay of
  appends. The error names that setting.
- **Cost:** None.
- **Test:** `RowChangeJobTest.namesTheRemedyWhenNoRoundFitsInAHold` and `namesTheRemedyWhenItsOwnSourceKeepsChanging`. `commitsBesideAStreamAlthoughItsSourceReadsTheWholeTarget` is the expected failure.
