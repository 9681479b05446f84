# One damaged table failed the listing of all

Found by model-made directed tests of 9b1592aa.

- **Symptom.** The Iceberg listing got 500, and `tablelog tables` failed without naming the table.
- **Cause.** A listing reads each table's head, and failed with the first error.
- **Fix.** A table whose head is damaged is listed, and its own requests fail. It is listed even if it was dropped. An outage still fails the listing.
- **Test.** `TableListingTest`
