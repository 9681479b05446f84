# conn3-kafka-position-without-time-misses-expired-tombstone

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** After a `PATCH` or an upgrade, a sink missed a tombstone that expired during any later outage, until the partition had a record.
- **Cause:** Those positions had no time, so each task took its own start for it.
- **Fix:** A set or first offset has the time of its commit. An idle task adds the time to a position of 0.2.0. The commit time of that batch would have failed each long idle topic at its upgrade.
- **Cost:** One empty batch for each idle partition after the upgrade, in `upsert` and `debezium` mode.
- **Test:** `ExactlyOnceTest.keepsTheTimeOfAPositionThatHasNoRecord`.
