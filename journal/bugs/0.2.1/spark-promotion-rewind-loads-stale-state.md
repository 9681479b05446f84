# A rewound checkpoint loaded the state of lost micro-batches

**Found by** model-made tests of 0b923a3e.

**Symptom.** After the guide's rewind, an aggregation's counts went backward at a later restart.

**Cause.** The guide kept `state/`. Spark overwrites the deltas of repeated versions, but not their snapshots.

**Fix.** The guide deletes those versions. On a promoted table, the sink and `foreachBatch` refuse a checkpoint that has state beyond its micro-batch. Iceberg's sink cannot check that.

**Cost.** A few listings at the start of a run on a promoted table.

**Test.** `PromotedStreamTest.refusesARewindThatKeepsLaterState`.

**Script.** It prints the refusal's several lines as its summary, which its runner takes for an incomplete run. A copy that prints the first line passes.
