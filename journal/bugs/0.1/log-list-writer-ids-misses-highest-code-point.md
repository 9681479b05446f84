# `listWriterIds` missed ids with U+10FFFF

- **Found by** a model tester, as a lead, and reproduced by the test below.
- **Symptom.** The result lacked each id in which U+10FFFF followed the prefix.
- **Cause.** The exclusive upper bound of the search was the prefix and one such character.
- **Fix.** The bound has more of them than an id can have.
- **Cost.** 1 KB in the first request.
- **Test.** `ExtremeArgumentsTest.listsWriterIdsWithTheHighestCodePoint`.
