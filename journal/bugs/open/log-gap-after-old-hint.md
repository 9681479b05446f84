# A long gap after an old hint was taken for the end of the log

A stated limit while listings fail or take over 2 s. After a restore from a backup, `repair` waits for the whole listing and points the hint beyond any gap (`TableRepairTest.pointsTheHintBeyondAGapAndNamesTheGap`). No bounded set of GETs can tell the end of the log from a gap of unknown length. Waiting for the listing
without a limit was built and run, and [failed the commits of undamaged tables](../0.1/log-slow-listing-fails-commits.md).

- **Found by** a model-made review, and reproduced by the test below.
- **Symptom.** With 24 or more log objects lost just after a restored `log_hint`, a read returned an old version, and a commit forked the log. The same happened if the hint and all five sampled keys were lost.
- **Cause.** A valid hint ruled out a listing.
- **Fix.** Every process lists the keys after the head when it opens a table, while the state loads. It waits at most 2 s, outside the limiter of loads. A later result still makes the next read or commit move past the gap, or fail.
- **Cost.** One LIST for each opening, and up to 2 s if listings are slow.
- **Test.** `OldHintTest` and `LogGapTest.commitsNothingIntoAGapThatOnlyAListingShows`. [Distant probes and the packs](../0.2.1/admitted-log-gap-taken-for-end.md) replace a slow listing, and leave one expected failure.
- **Undone attempt:** Commit 45446815 confirmed no head until a listing had succeeded. With listings of 12 s it read all 80 files, where the former build read 17. It caused [log-listing-of-21s-fails-opening](../0.1/log-listing-of-21s-fails-opening.md), which needs no lost object.
- **Failed attempt:** That commit was built again with a socket timeout of 120 s for every listing, so that only the call's deadline ends one. The table shows `tablelog describe` of an undamaged table, with its timeout of 30 s.
  The format promises that no read or commit fails because a listing does, so the attempt was not kept.

| Listings | Without the attempt | With it |
|---|---|---|
| take 21 s | succeeds | succeeds |
| take 35 s | succeeds | times out |
| get 503 | succeeds | times out |
| get 403 | succeeds | fails |

While listings fail, a log that ends at object N and one that continues after a long enough gap answer any finite set of GETs alike. A process must open both or neither.
