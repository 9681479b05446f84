# A promoted replica that ended with a reset skipped records

Found by model-made tests of 0b923a3e.

- **Symptom.** The sink resumed at the consumer group's offset, after records that only the source had.
- **Cause.** Only a partition without any batch was refused.
- **Fix.** A reset that precedes the promotion counts as no batch. A table that was created after the drop of a promoted one no longer counts as promoted.
- **Cost.** None.
- **Test.** `ExactlyOnceTest.refusesTheGroupsOffsetIfAPromotedReplicaEndsWithAReset`.
