# A stored retention shortened the life of delete markers

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** On a table with `erasure-deadline=30d` and no `retention`, a server's `--retention 29d` removed markers within a day, and a late upsert revived a row.
- **Cause:** A marker's life was a share of the time between the effective retention and the deadline.
- **Fix:** Only the table's properties can shorten it. No schedule meets the retention, the deadline and the marker's life together, and of these only a late erasure can be made up for. So the marker stays, and the delay `DELETE_MARKERS` asks for both properties. Refusing the retention would stop the table's cleanup, and capping it would expire versions that somebody asked for.
- **Cost:** Until then, such a table's markers, but no rows, pass the deadline.
- **Test:** `DeleteMarkerTest.keepsItsLifetimeUnderALongStoredRetention`
