# A load that raced with `close` never ended

- **Found by:** `CatalogPermitsTest.releasesThePermitsOfRunningAndQueuedLoadsOnClose`, once, on a saturated machine.
- **Symptom:** A load from a stalled store did not fail when its catalog was closed.
- **Cause:** By reading: a request could get the pool before the close, and create its engine afterwards. Nothing shut that engine down, so it kept its permit.
- **Fix:** A closed pool creates no engine. The first test is unchanged.
- **Cost:** None.
- **Test:** `CatalogPermitsTest.failsALoadThatReachesThePoolAfterTheClose` forces that order.
