# An unreadable first log object failed reads of the head

- **Found by** a model tester, as a lead about commit 9e397150, which was never released.
- **Symptom.** While the store answered 403 or 503 for log object 1, `describe` failed, although a checkpoint covered that object.
- **Cause.** Every read waited for [the search for the oldest readable version](log-oldest-retained-version-unreadable.md), which tolerated only lost and damaged objects.
- **Fix.** After a storage error, reads name the version of the creation as the oldest, and repeat the search in the background.
- **Cost.** The first read waits for the retries of a 503, which take 5 s. Until a search succeeds, the oldest version of a table that was created with its rows is too low by one.
- **Test.** `UnreadableCreationTest`.
