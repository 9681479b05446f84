# A signal left the pin of a command

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** After SIGTERM or SIGINT to `merge`, `delete`, `upsert` or `compact`, its lease delayed cleanup and `purge` for up to 90 minutes.
- **Cause:** Only three commands had a shutdown hook.
- **Fix:** `CatalogCommand` has one for all, which closes the catalog.
- **Cost:** During an outage, the exit takes up to 5 s longer.
- **Test:** `SignalTest`
