# conn3-kafka-json-payload-of-other-type-becomes-zero

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** `"1200"` in an `int64` field of a JSON record was stored as 0.
- **Cause, fix and test:** Those of [the same lead](lead-kafka-json-payload-contradicts-schema.md).
