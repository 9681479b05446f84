# A filtered feed did not report that its table was dropped

- **Found by** a model tester, as a lead, and reproduced by the test below.
- **Symptom.** The handle of a dropped table returned an empty filtered feed for versions of its successor.
- **Cause.** The client recognizes another incarnation by its entries, and the server had filtered all of them out.
- **Fix.** The request names the incarnation to which its predicate applies.
- **Cost.** One optional field in `ChangesRequest`. A server of an earlier release ignores it, and answers as before.
- **Test.** `ReplacedTableReadTest.failsAFilteredFeedOfTheVersionsOfItsSuccessor`.
