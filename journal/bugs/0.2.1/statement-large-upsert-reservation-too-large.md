# statement-large-upsert-reservation-too-large

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A Spark upsert of 1.5 million rows failed at its first conflict, because a log record exceeded 2 MiB.
- **Cause:** It reserved the disjunction of all shards' predicates. No reservation had a bound on its size, nor had that upsert's scan and read predicate.
- **Fix:** `PredicateWidening` replaces a predicate of over 1 MiB with the values or the range of each column. Every reservation, turn and logged hold passes through it, as does the read predicate of a sharded upsert.
- **Cost:** Such a transaction delays, and such an upsert conflicts with, some commits of other keys.
- **Test:** `LargeReservationTest`, `ContendedUpsertTest.reservesTheKeysOfShardsWhosePredicatesExceedALogRecord`.
