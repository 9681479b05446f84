# Flink jobs could not continue after a promotion

- **Found by:** A model-made review of the manual of 0b923a3e, as a part of `undrop-limits`.
- **Symptom:** A sink refused its savepoint even after a planned promotion, which loses nothing. A source that lagged behind the backup's first version was told that its position had expired, and to discard its output.
- **Cause:** The sink refused every id before a promotion, because it cannot tell a lost batch from a pending one. The source took each absent version for an expired one.
- **Fix:** A replica has no pending files, so the sink needs no such distinction: it resumes if the last batch of its state was in the table at the promotion, and releases no lease of that state. The source's failure says to catch up on the fenced table, after which it resumes. It was already right for versions that the replica has, and after an undrop.
- **Cost:** None.
- **Test:** `PromotionTest`.
