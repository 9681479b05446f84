# Two-level lists beyond the export's sample were misread

Model-made tests of 0b923a3e found it.

**Symptom.** Iceberg's reader joined the lists of adjacent rows in a table of over 10,000 files.

**Cause.** An uninspected file only selected server planning, which does not correct lists.

**Fix.** The export reads the footer of every foreign file that may have such a defect, unless the migration has recorded that it inspected all. Cost: one request for each such file in a full export, 64 at a time.

**Test.** `IcebergForeignFileTest.refusesTwoLevelListsBeyondTheSample`.
