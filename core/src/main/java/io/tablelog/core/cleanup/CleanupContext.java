package io.tablelog.core.cleanup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.CheckpointReference;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.index.FileIndex;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableService;
import io.tablelog.storage.ObjectInfo;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** The collaborators of one pass, and the I/O that its phases share. */
record CleanupContext(
    TableEngine engine,
    TableService committer,
    String tableName,
    Scheduler scheduler,
    CleanupOptions options,
    StepLimits stepLimits,
    ObjectDeleter deleter) {
  /** The number of storage requests or commits that one phase keeps in flight. */
  static final int CONCURRENCY = 32;

  private static final int PAGE_BYTE_COUNT = 8 << 20;

  /** Commits a control record and yields whether it was accepted. A dry run accepts all. */
  CompletableFuture<Boolean> commitRecord(LogRecord.Builder record) {
    if (options.dryRun()) {
      return CompletableFuture.completedFuture(true);
    }
    return committer
        .submitCommit(CommitRequest.newBuilder().setTable(tableName).setRecord(record).build())
        .thenApply(CommitResponse::hasAccepted);
  }

  /** Reads a checkpoint's manifest. The result is empty if it is absent or corrupt. */
  CompletableFuture<Optional<CheckpointManifest>> findManifest(CheckpointReference checkpoint) {
    return Futures.recoverFailure(
        engine
            .getParts()
            .readPart(checkpoint.getManifest())
            .thenApply(CleanupContext::parseManifest),
        DamagedPartException.class,
        damage -> CompletableFuture.completedFuture(Optional.empty()));
  }

  /** Passes every file of {@code files} to {@code visitor}, on the background executor. */
  CompletableFuture<Void> visitFiles(FileSet files, Consumer<DataFile> visitor) {
    if (files.getFileCount() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    return FileSets.loadFiles(files, engine.getParts(), part -> true)
        .thenAcceptAsync(
            lists -> lists.forEach(list -> list.forEach(visitor)),
            scheduler.getBackgroundExecutor());
  }

  /** Passes every file of {@code index} to {@code visitor}, on the background executor. */
  CompletableFuture<Void> visitFiles(FileIndex index, Consumer<DataFile> visitor) {
    ByteString[] resumeToken = {ByteString.EMPTY};
    return Futures.repeatStep(
        () ->
            index
                .scanFiles(
                    BoundPredicate.ALWAYS_TRUE,
                    StatisticsSelection.NONE,
                    resumeToken[0],
                    PAGE_BYTE_COUNT)
                .thenApplyAsync(
                    page -> {
                      page.files().forEach(visitor);
                      resumeToken[0] = page.resumeToken();
                      return !resumeToken[0].isEmpty();
                    },
                    scheduler.getBackgroundExecutor()));
  }

  /** Passes the objects under {@code prefix} to {@code visitor}, one page at a time. */
  CompletableFuture<Void> visitListing(
      String prefix, Function<List<ObjectInfo>, CompletableFuture<Void>> visitor) {
    return Listings.visitRangeAsync(engine.getStore(), prefix, "", null, visitor);
  }

  /** Applies {@code operation} to the {@code inputs} in order, one at a time. */
  static <T> CompletableFuture<Void> runInOrder(
      List<T> inputs, Function<T, CompletableFuture<Void>> operation) {
    return Futures.mapConcurrently(inputs, 1, operation).thenAccept(unused -> {});
  }

  private static Optional<CheckpointManifest> parseManifest(byte[] bytes) {
    try {
      return Optional.of(CheckpointManifest.parseFrom(bytes));
    } catch (InvalidProtocolBufferException malformed) {
      return Optional.empty();
    }
  }
}
