package io.tablelog.iceberg.write;

import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import java.util.concurrent.CompletableFuture;

/** Commits with this server's own rights. Thread-safe. */
@FunctionalInterface
public interface AppendCommitter {
  /** May send {@code request} twice. No response is a redirect. */
  CompletableFuture<CommitResponse> submitCommit(CommitRequest request);
}
