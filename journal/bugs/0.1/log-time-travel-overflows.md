# Time travel to `Instant.MAX` overflowed

- **Found by** a model tester, as a lead, and reproduced by the tests below.
- **Symptom.** `getSnapshotAt` failed with "long overflow" for `Instant.MAX` and `Instant.MIN`.
- **Cause.** Their milliseconds do not fit into 64 bits.
- **Fix.** The conversion saturates.
- **Cost.** None.
- **Test.** `ExtremeArgumentsTest.readsTheHeadAtTheLatestInstant` and `findsNoVersionAtTheEarliestInstant`.
