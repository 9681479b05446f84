# An Iceberg append to 1,200 partitions exceeded the record limit

Model-made tests of 0b923a3e found it.

**Symptom.** Every rerun got status 400, so a stream could not pass that micro-batch.

Its cause, fix and test are those of [overload-iceberg-append-exceeds-record-limit](overload-iceberg-append-exceeds-record-limit.md).
