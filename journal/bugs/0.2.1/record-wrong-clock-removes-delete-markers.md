# A wrong clock removed delete markers

Found by model-made tests of 0b923a3e. With a writer one day ahead, or a worker one day behind, maintenance removed a new marker, and an older change brought the row back.

**Cause.** A deletion time in the future is due at once. That is harmless for rows, but ends a marker's effect.

**Fix.** `MarkerTimes` counts from the later of the writer's time and the file's modification time, and ignores one in the future. A digest file records that result for its inputs.
Before a copy drops markers, the modification time of the log object that declared it must confirm their expiry.

**Cost.** One HEAD for each marker file that looks due, and one for each batch with markers. A merged file counts from the merge, so only files of the last two age windows are merged, and a marker can live 22 days instead of 20.
A writer that is up to 13 days ahead, or a copy of the table, lengthens a marker's life: both look like a store that was behind. Digest files of earlier releases keep their writer's time.

**Test.** `DeleteMarkerTest`.
