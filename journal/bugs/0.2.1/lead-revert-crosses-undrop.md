# A revert crossed an undrop

- **Found by** a model-made review of `resumeReader`.
- **Symptom.** On a handle from `resumeReader`, a revert of a version before an undrop committed, although the manual says that it is refused.
- **Cause.** The revert looks for a later restore in the changes, from which that handle omits undrops.
- **Fix.** It refuses a version below the table's incarnation. There is no cost.
- **Test.** `RevertTest.refusesACommitBeforeAnUndropOnAResumedHandle`
