package io.tablelog.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.LogObject;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectStore;
import java.util.concurrent.CompletableFuture;

/** Claims log sequences. */
public final class LogWriter {
  private final ObjectStore store;
  private final LogReader log;
  private final StoreProbe probe;

  public LogWriter(ObjectStore store, LogReader log, StoreProbe probe) {
    this.store = store;
    this.log = log;
    this.probe = probe;
  }

  /**
   * Checks the store ahead of {@link #createLogFile}, so that the check overlaps other requests.
   */
  public CompletableFuture<Void> verifyStore() {
    return probe.verifyStore(store);
  }

  /**
   * Tries to create {@code body}, and returns the object that holds its sequence. The caller won if
   * the attempt ids are equal. After a failure, {@code body} may still be created at any time.
   */
  public CompletableFuture<LogFile> createLogFile(LogObject body) {
    byte[] bytes = LogFile.encodeBody(body);
    return verifyStore()
        .thenCompose(unused -> store.createIfAbsent(LogFile.getKey(body.getSequence()), bytes))
        .thenCompose(
            result ->
                result == CreateResult.CREATED
                    ? completedFuture(log.addToCache(LogFile.describeBody(body, bytes)))
                    // The existing object may be an earlier copy of this request.
                    : log.readFile(body.getSequence()));
  }
}
