# An unchanged large array became null

Found by model-made tests of 0b923a3e.

- **Symptom.** An update of another column erased a `float8[]`.
- **Cause.** Debezium has no placeholder for most arrays, bit strings and geometries, and sends null.
- **Fix.** Without a full old image, such a null is invalid unless the stored value is null too. The stored value's size settles nothing, because PostgreSQL moves small values out of a wide row as well.
- **Cost.** A lookup for each commit with such nulls. Setting an array to null needs a full replica identity, also for `text[]`, whose schema is that of `inet[]`.
- **Test.** `IncompleteEventTest.refusesANullThatMayStandForAnUnchangedArray`.
