# A long gap after an old hint was taken for the end of the log

- **Found by** a model-made review, and reproduced by the tests below.
- **Symptom.** With 24 or more log objects lost just after a restored `log_hint`, a read returned an old version, and a commit forked the log. The same happened if the hint and all five sampled keys were lost.
- **Cause.** A valid hint ruled out a listing. The first fix listed, but went on without the result if that failed or took over 2 s.
- **Fix.** Every process lists the keys after the head when it opens a table, while the state loads, and confirms no head until a listing has succeeded. No bounded set of GETs can replace it, because a gap can have any length.
  An earlier unlimited wait [failed the commits of undamaged tables](bug-log-slow-listing-fails-commits.md). Now the wait is outside the limiter of loads, a listing outlives its requests, is hedged after 2 s and repeated after a failure, and the S3 client lengthens its timeout.
- **Cost.** Opening a table takes at least one LIST, and 10 s more if that takes over 10 s. While listings fail or take over 100 s, no table can be opened. Open tables with a hint are not affected.
- **Limit.** A process that has the table open while the objects are lost lists again only if it notices a lost hint.
- **Test.** `SlowListingTest`, `OldHintTest`, `LogGapTest.findsTheHeadBeyondALongGapAfterListingsHaveFailed` and `commitsNothingIntoAGapThatOnlyAListingShows`.
