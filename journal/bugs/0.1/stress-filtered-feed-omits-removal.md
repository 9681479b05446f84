# A filtered change feed never removed a file

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A consumer got a redacted addition, but no removal, after the baseline had passed a restore of that file.

**Cause.** The filter used the current baseline's description, which the earlier baseline lacked.

**Fix.** Below the baseline, a removal that takes a file out of the table passes every filter.

**Cost.** A consumer may get the redacted removal of a restored file whose addition it did not get.

**Test.** `RestoredFilesTest.removesWhatAFilteredFeedHasAddedUnderAnEarlierBaseline`.
