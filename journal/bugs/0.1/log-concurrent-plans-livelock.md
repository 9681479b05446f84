# Concurrent plans of one handle never ended

- **Found by** a model tester.
- **Symptom.** Beside 30 appends a second, three plans of 1,000,000 files on one handle repeated until the heap was full.
- **Cause.** A plan is repeated if its handle has delivered a newer version, and the first page of another plan counted as delivered.
- **Fix.** Only a last page counts, or one with another definition. So a plan is repeated only after another call has made progress.
- **Cost.** None.
- **Test.** `UnreliableServiceTest.repeatsNoPlanBecauseOfTheUndeliveredFirstPageOfAnother`.
