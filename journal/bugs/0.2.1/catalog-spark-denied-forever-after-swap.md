# Spark was denied a name for ever after a swap

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** After two renames, every query of the name failed with a denial for the former table.

**Cause:** The denial kept the cached handle from seeing its rename.

**Fix:** A denial evicts the handle, and the name is loaded again.

**Test:** `SecureServerIT.readsTheNewTableOfANameAfterTheFormerOneHasBecomeUnreadable`.
