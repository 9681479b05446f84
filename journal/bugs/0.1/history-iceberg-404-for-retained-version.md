# A load of a retained version got 404

Found by model-made directed tests of 9b1592aa.

- **Symptom.** `t:v67` failed with "version=58 is not available" during a purge.
- **Cause.** The load builds on older versions, and reported their expiry as its own.
- **Fix.** Every load starts again from the head, and gets 503 after five attempts. It gets 404 only if its own version has expired.
- **Test.** `SnapshotsTest.loadsARetainedVersionWhileOlderOnesExpire`
