# Alerts missed a counter's first event

**Found by** model-made tests of 0b923a3e.

**Symptom.** `TablelogExpiredWriters` did not fire for a server's first closed lease, nor `TablelogInternalErrors` for its first error.

**Cause.** A labelled series starts at 1, and `rate` needs an earlier sample. `TablelogConflicts` also needed a series of a day earlier.

**Fix.** The rules also fire for a series that did not exist one window ago. Exporting zeros was rejected: a table's first request can be the event, and it multiplies the series.

**Cost.** After a gap in the scrapes, a counter above zero fires its alert again for one window.

**Test.** `testing/alerts/first-event.yaml`.
