# A computed time zone lost its minutes

- **Found by:** A model-made review.
- **Symptom:** `local_time AT TIME ZONE zone_name` took the value `UTC+05:30` for five hours.
- **Cause:** DuckDB drops those minutes, and only literal zones were checked.
- **Fix:** Each value of a zone must be `UTC` or a region. See the [standard dialect](../../decisions/standard-dialect.md).
- **Test:** `ImplicitCastTest.refusesAssignmentThatWouldChangeItsValue`
