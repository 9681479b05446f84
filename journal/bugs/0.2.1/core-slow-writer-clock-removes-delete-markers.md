# A slow writer or a fast worker removed delete markers

Found by model-made tests of 0b923a3e. With a clock that was wrong by 22 days, maintenance removed a new marker, and an older change brought the row back.

**Cause.** A marker's age was the difference between the worker's clock and the writer's.

**Fix and cost.** See [the opposite errors](record-wrong-clock-removes-delete-markers.md). The store's clock must agree on both ends.

**Test.** `DeleteMarkerTest`.
