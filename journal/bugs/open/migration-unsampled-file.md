# --inspect-sample accepted a file outside its sample for ever

The manual admitted it.

**Symptom.** A file that breaks the rules for foreign files, or has wrong statistics, gave wrong rows. A later run without the option did not inspect it, and a compaction could store its nulls for good.

**Cause.** The option declares that all files follow the rules, so that a run reads only metadata. The table did not record that it had been used.

**Fix.** The source records `has_uninspected_files`. The next `migrate` or `adopt` without the option inspects all files, and corrects or refuses them, before any fence. A reader fails on a migrated file that lacks the field ids which its source promised.
The cost is that inspection, unless every run has the option.

**Still open.** While every run has the option, wrong statistics outside the sample make filters miss rows. Only reading the values reveals them, which is what the option omits; without the source's statistics, no filter would prune a file.

**Test.** `ConversionTest.findsOneUnreadableFileAmongMany`, and `correctsStatisticsOutsideTheSampleInALaterRun`, which has the expected failure.
