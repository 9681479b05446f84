# A handle did not notice that its committer ignores definition checks

**Partly open.** A handle's first commit through a released server is unchecked, unless such a server has answered one of its reads.

**Found by** a model tester.

**Symptom.** After a server rollback, a handle kept appending to a replaced column.

**Cause.** It judged the committer by the responder of its last read.

**Fix.** Commit responses say whether the condition is enforced. After one that does not, the handle checks the head before each commit.

**Cost.** None.

**Test.** `DefinitionCheckTest.checksTheHeadItselfOnceACommitterHasIgnoredTheCondition`.
