# kafka-numeric-nan-becomes-null

- **Symptom:** PostgreSQL's `NaN` and `Infinity` in a nullable `numeric` were stored as null, and so was a whole array with such an element.
- **Cause:** Debezium 3.3.1 sends null for them with its default `decimal.handling.mode=precise`, in a snapshot and in the stream. For a `not null` column its own task fails.
- **Wrong guess:** `event.converting.failure.handling.mode=fail` was expected to stop the source. A run with it sent the same nulls.
- **Fix:** A null `numeric` needs [a declaration](../../decisions/connector-declarations.md) of the mode.
- **Limit:** With `decimal.handling.mode=string`, a number arrives as `NAN`, but an array with such an element is still null. The declaration also states that the source has no such array.
- **Test:** `PostgresDeclarationTest`.
