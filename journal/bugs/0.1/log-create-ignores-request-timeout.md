# A creation outlasted its request timeout

- **Found by** a model tester.
- **Symptom.** With slow listings, `createTable` failed after 82 s instead of 10 s.
- **Cause.** The timeout was checked only between attempts, and one listing makes eight requests.
- **Fix.** The listing of the location is abandoned at the timeout. The client's other uses of storage still finish their running attempt, because a long file list may rightly take longer.
- **Cost.** None.
- **Test.** `TableCreationTest.failsAtTheRequestTimeoutIfTheListingOfTheLocationHangs`
