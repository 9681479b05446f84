# direct-writers-time-out-on-slow-store

- **Found by:** Model-made simulations.
- **Symptom:** While each write took 3 s, 79 of 600 appends of 300 direct writers committed within 40 s of their sample's end.
- **Cause:** The committer stopped polling after ten empty polls, or 1 s, before any slot had been written. Writers took it for dead after 2.1 s, which is less than one write.
  And a writer competed for the log after five copies of a request, although most of those only accompanied its newer requests. Each winner then displaced the committer.
- **Fix:** After two writes of over 0.3 s, `Pacing` spaces polls by a third of a write, and waits four writes for the committer. `InboxWriter` counts only the copies that follow a timeout. All 600 commit, in 5.9 s at the median.
- **Failed attempts:** With the timing alone, 199 of 400 appends of 100 writers committed. Sending a request to the inbox before its first loss, and checking slot 0 after each slow object, made a direct writer beside a server no faster.
- **Cost:** While writes take 1 s, the median grows from 2.1 to 2.4 s, and the slowest commit from 5 to 11 s. A committer that dies on such a store is replaced after up to 12 s.
- **Test:** `DirectOverloadTest.keepsCommittingWhileWritesAreSlow`.
