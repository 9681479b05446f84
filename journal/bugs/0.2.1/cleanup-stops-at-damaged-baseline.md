# Cleanup stopped at a baseline that it could not repair

- **Found by:** A model-made review of the manual of 0b923a3e.
- **Symptom:** If a table was dropped after a baseline that was then lost, every cleanup pass failed, still after 54 days.
- **Cause:** No checkpoint holds the files of a dropped table, so a new baseline needs the drop to expire. Its expiry needs the dropped table's retention property, which the pass read by loading that version from the lost baseline.
- **Fix:** `DroppedIncarnations` then replays that header from the log. Until the drop expires, passes still report the damage, and delete no file that an undrop needs. The predicate of a lease never blocked a pass beyond the retention.
- **Limit:** Only the baseline names the adopted files of a dropped table, which cleanup must delete. Such a table needs `repair`, as the error says.
- **Cost:** While the baseline is damaged, each such read replays the whole log.
- **Test:** `DamagedBaselineTest`. Its expected failure demanded success before the drop's expiry, which would hide the damage.
