# log-stale-read-behind-other-handle

- **Found by:** A model-made comparison of the manual with the brief.
- **Symptom:** With a staleness bound, one handle returned an older version than another handle of the same catalog had returned, if a different server answered.
- **Cause:** Only a handle knew its highest version.
- **Fix:** A catalog's handles of one table share their highest version, and a read with a staleness bound sends it as its minimum.
- **Cost:** Such a read goes to the store if its server is behind what another handle has seen.
- **Test:** `StaleReadTest`.
