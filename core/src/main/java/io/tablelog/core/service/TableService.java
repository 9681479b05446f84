package io.tablelog.core.service;

import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The operations on tables. Implementations are thread-safe and never block. Futures fail with
 * {@link ServiceException}. Every request may be sent again, to any implementation.
 */
public interface TableService {
  /** The longest time for which one reservation may delay other writers. */
  Duration MAX_RESERVATION = Duration.ofMinutes(2);

  /** Appends the request's record to the log, unless it is a duplicate or must be refused. */
  CompletableFuture<CommitResponse> submitCommit(CommitRequest request);

  /** Reports whether the request's read set or removals already conflict. Writes nothing. */
  CompletableFuture<ConflictResponse> checkConflicts(CommitRequest request);

  /** Describes one version and, optionally, a page of its files. */
  CompletableFuture<ReadResponse> readSnapshot(ReadRequest request);

  /** Returns a page of entries. */
  CompletableFuture<ChangesResponse> readChanges(ChangesRequest request);
}
