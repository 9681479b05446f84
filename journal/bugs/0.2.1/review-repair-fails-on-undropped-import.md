# `repair` missed imported files after an undrop

**Found by** model-made tests of 0b923a3e.

**Symptom.** Intact files were reported as missing, so the table stayed unreadable.

**Cause.** `RedactedReplay` forgot the import locations and definitions at a drop.

**Fix.** It forgets them at a creation that is no undrop.

**Cost.** None.

**Test.** `TableRepairTest.findsImportedFilesAfterAnUndrop`.
