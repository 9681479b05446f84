# --inspect-sample accepts a file outside its sample unchecked

The manual admitted it.

**Symptom.** A file that breaks the rules for foreign files, or has wrong statistics, gives wrong rows.

**Cause.** The option declares that all files follow the rules, so that a run reads only metadata.

**Fix.** Open. The sample now also checks statistics and partitions, and the export and erasure read the other files' footers. Checking their values takes the reads that the option exists to avoid.

**Test.** `ConversionTest.findsOneUnreadableFileAmongMany` has the expected failure.
