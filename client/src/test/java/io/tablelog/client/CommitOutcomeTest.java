package io.tablelog.client;

import static io.tablelog.client.TestFiles.DEFINITION;
import static io.tablelog.client.TestFiles.addFiles;
import static io.tablelog.client.TestFiles.appendBatch;
import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.createFiles;
import static io.tablelog.client.TestFiles.hasTag;
import static io.tablelog.client.TestFiles.storeFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.service.ServiceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A commit is reported as rejected only if it cannot land, and as unknown only if it can. */
class CommitOutcomeTest extends InterceptedFixture {
  private static final BatchId BATCH = BatchId.of("writer", 1);

  @Test
  void keepsARequestFrozenIfALaterCallIsRejected() {
    try (Append append = intercepted.loadTable("tags").join().beginAppend().join()) {
      commitHandler = request -> createFailure(ServiceException.Code.INTERNAL);
      assertThatThrownBy(() -> append.commitBatch(BATCH))
          .isInstanceOf(CommitOutcomeUnknownException.class);
      commitHandler = request -> createFailure(ServiceException.Code.INVALID_REQUEST);
      assertThatThrownBy(() -> append.commitBatch(BATCH))
          .isInstanceOf(IllegalArgumentException.class);

      assertThatThrownBy(() -> addFiles(append, "a", 1)).isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void reportsNoDuplicateToAnAppendWithoutOwnFilesWhoseFirstCopyLanded() {
    try (Append append = intercepted.loadTable("tags").join().beginAppend().join()) {
      commitHandler =
          request -> pool.submitCommit(request).thenCompose(lost -> pool.submitCommit(request));

      Committed committed = append.commitBatch(BATCH);

      assertThat(committed.version()).isEqualTo(2);
      assertThat(committed.duplicate()).isFalse();
    }
  }

  @Test
  void reportsADuplicateOfExistingFilesOnlyToARerun() {
    AsyncTable handle = intercepted.loadTable("tags").join();
    try (DurableLease lease = table.openLease(Duration.ofHours(1))) {
      List<DataFile> files = createFiles(lease.createFileAllocator(), "a", 1);
      storeFiles(table, files);
      commitHandler =
          request -> pool.submitCommit(request).thenCompose(lost -> pool.submitCommit(request));

      assertThat(handle.commitFiles(files, BATCH).join()).isEqualTo(new Committed(2, false));
      assertThat(handle.commitFiles(files, BATCH).join()).isEqualTo(new Committed(2, true));
    }
  }

  @Test
  void reportsNoDuplicateToTheCallWhoseFirstCopyLanded() {
    AsyncTable handle = intercepted.loadTable("tags").join();
    try (Append append = handle.beginAppend().join();
        Append rerun = handle.beginAppend().join();
        Append unnamed = handle.beginAppend().join()) {
      AsyncTransaction transaction = handle.beginTransaction().join();
      List.of(append, rerun).forEach(write -> addFiles(write, "a", 1));
      commitHandler =
          request -> pool.submitCommit(request).thenCompose(lost -> pool.submitCommit(request));

      assertThat(append.commitBatch(BATCH)).isEqualTo(new Committed(2, false));
      assertThat(append.commitBatch(BATCH)).isEqualTo(new Committed(2, true));
      assertThat(rerun.commitBatch(BATCH)).isEqualTo(new Committed(2, true));
      assertThat(unnamed.commitWithoutBatchId()).isEqualTo(new Committed(3, false));
      assertThat(transaction.commitBatch(BatchId.of("writer", 2)).join())
          .isEqualTo(new Committed(4, false));
      assertThat(handle.alterTable(List.of(SchemaChange.setProperty("a", "b"))).join())
          .isEqualTo(new Committed(5, false));
    }
  }

  @Test
  void reportsAnUnknownOutcomeIfTheReadAfterItsOwnDuplicateIsDenied() {
    try (Append append = intercepted.loadTable("tags").join().beginAppend().join()) {
      commitHandler =
          request -> pool.submitCommit(request).thenCompose(lost -> pool.submitCommit(request));
      readHandler = request -> createFailure(ServiceException.Code.PERMISSION_DENIED);
      changesHandler = request -> createFailure(ServiceException.Code.PERMISSION_DENIED);

      assertThatThrownBy(() -> append.commitBatch(BATCH))
          .isInstanceOf(CommitOutcomeUnknownException.class);
    }
  }

  @Test
  void reportsAnUnknownOutcomeIfALongListGetsNoLease() {
    AsyncTable handle = intercepted.loadTable("tags").join();
    List<DataFile> files =
        IntStream.range(0, 10_000)
            .mapToObj(index -> TestFiles.createFile("/imported/" + index, "a"))
            .toList();
    commitHandler = request -> createFailure(ServiceException.Code.INTERNAL);

    assertThatThrownBy(() -> handle.importFiles("/imported", files, BATCH).join())
        .hasCauseInstanceOf(CommitOutcomeUnknownException.class);
  }

  @Test
  void opensAnotherLeaseIfTheFirstClosesBeforeItsResponseArrives() {
    AsyncTable handle = intercepted.loadTable("tags").join();
    commitHandler =
        request -> {
          commitHandler = pool::submitCommit;
          return pool.submitCommit(request)
              .thenCompose(lost -> table.getAsync().releaseLease(lost.getAccepted().getLeaseId()))
              .thenCompose(unused -> pool.submitCommit(request));
        };

    assertThat(handle.beginTransaction().join().commitBatch(BATCH).join().version()).isEqualTo(2);
  }

  @Test
  void rejectsAReplacementWithAFileOfAnotherLease() {
    try (DurableLease lease = table.openLease(Duration.ofHours(1));
        TableCreation replacement = catalog.beginReplace("tags", DEFINITION)) {
      List<DataFile> files = createFiles(lease.createFileAllocator(), "a", 1);
      storeFiles(table, files);
      replacement.addFiles(files);

      assertThatThrownBy(replacement::commitWithoutBatchId)
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("own allocator");
      assertThat(table.commitFiles(files, BATCH).version()).isEqualTo(2);
    }
  }

  @Test
  void holdsAndAdvancesReadsWhoseDisjunctionIsTooDeep() {
    Predicate deep = Predicates.startsWith("tag", "a");
    for (int depth = 2; depth < BoundPredicate.MAX_DEPTH; depth++) {
      Predicate leaf = Predicates.equal("id", depth);
      deep = depth % 2 == 0 ? Predicates.or(deep, leaf) : Predicates.and(deep, leaf);
    }
    try (Transaction transaction = table.beginTransaction()) {
      transaction.recordRead(deep);
      transaction.recordRead(hasTag("b"));
      transaction.requestHold(Duration.ofSeconds(1));
      List<DataFile> files = appendFiles(table, "b", 1);

      assertThatThrownBy(transaction::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class);
      transaction.releaseHold();
      assertThat(transaction.advanceReadVersion()).flatMap(Change::addedFiles).isEqualTo(files);
      assertThat(transaction.commitWithoutBatchId().version()).isEqualTo(3);
    }
  }

  /** Each append of an Iceberg client adds three generated writer ids. */
  @Test
  void listsWriterIdsWithoutPagingThroughGeneratedOnes() {
    table.commitFiles(List.of(), BatchId.of("a", 0));
    table.commitFiles(List.of(), BatchId.of("z", 0));
    for (int index = 0; index < 520; index++) {
      table.commitFiles(List.of(), BatchId.generateBatchId("staged-" + index, 0));
    }
    List<String> bounds = new ArrayList<>();
    AsyncTable handle = intercepted.loadTable("tags").join();
    readHandler =
        request -> {
          bounds.add(request.getBatch().getWriterId());
          return pool.readSnapshot(request);
        };

    assertThat(handle.listWriterIds("").join()).containsExactly("z", "a");
    assertThat(bounds).hasSize(3);
  }

  @Test
  void refusesToListWriterIdsThroughAServerThatIgnoresTheRequest() {
    readHandler =
        request ->
            pool.readSnapshot(request.toBuilder().clearIncludesPrecedingWriters().build())
                .thenApply(response -> response.toBuilder().clearLogChecksum().build());

    assertThatThrownBy(intercepted.loadTable("tags").join().listWriterIds("spark-")::join)
        .hasMessageContaining("upgrade the servers");
  }

  @Test
  void reportsAnUndoneBatchThroughAServerThatListsNoRestores() {
    appendBatch(table, BATCH);
    table.restoreVersion(1);
    readHandler = request -> pool.readSnapshot(request.toBuilder().clearIncludesRestores().build());

    assertThat(intercepted.loadTable("tags").join().findDuplicate(BATCH, "append").join())
        .contains(new Committed(2, true, true));
  }

  private static <T> CompletableFuture<T> createFailure(ServiceException.Code code) {
    return CompletableFuture.failedFuture(new ServiceException(code, "injected"));
  }
}
