package io.tablelog.bench.load;

import io.tablelog.bench.driver.PendingWrite;
import io.tablelog.bench.history.CommitAttempt;

/** An attempt in progress: the write in the system under test, and its record in the history. */
record OpenAttempt(PendingWrite write, CommitAttempt record) {}
