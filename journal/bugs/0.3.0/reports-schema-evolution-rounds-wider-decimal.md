# Schema evolution rounded values

- **Found by:** Model-made tests of 888fd929.
- **Symptom:** With `mergeSchema`, 0.0049 was stored as 0.00 in a `DECIMAL(10, 2)`, and 2.75 as 2 in an `INT`.
- **Cause:** `SchemaEvolution` left every type to which it could not widen to Spark's assignment cast.
- **Fix:** It widens where the stored encoding allows that, and refuses every pair of types whose cast can change a value without an error. A change of scale is no widening, because partition values and bounds store the unscaled number.
- **Rejected:** Failing only at a value that is rounded would keep more programs running, but a stream would stop at an arbitrary later row, with a checkpoint that replays it.
- **Elsewhere:** Appends, overwrites, both sinks and `MERGE` share that class. No other interface evolves a schema from its input.
- **Test:** `SchemaEvolutionTest`.
