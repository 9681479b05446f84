package io.tablelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.internal.commit.SequencedWrite;
import io.tablelog.client.internal.commit.SequencedWrite.SentAttempt;
import io.tablelog.client.internal.commit.SequencerLease;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.storage.MemoryObjectStore;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Requests that name the attempts from whose effects they were computed. */
final class AttemptChainTest {
  private final Catalog catalog =
      Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build();
  private final Table table = catalog.createTable("t", TableDefinition.parseText("id bigint"));
  private final SequencerLease lease = table.getAsync().createSequencerLease();
  private final long readVersion = table.getSnapshot().getVersion();
  private final SequencedWrite first = beginWrite();
  private final SequencedWrite second = beginWrite();
  private final DataFile file = createFile(first.getFileAllocator());
  private int batchCount;

  @AfterEach
  void closeCatalog() {
    catalog.close();
  }

  @Test
  void givesTheFileOfAPrecedingAttemptItsLineage() {
    SentAttempt addition = sendAttempt(first, List.of(), List.of(file));
    SentAttempt deletion =
        sendAttempt(second, List.of(file), List.of(deleteRows(second, 1)), addition);

    assertThat(deletion.outcome().join().version()).isEqualTo(readVersion + 2);
    DataFile live = table.getSnapshot().scanFiles(Predicates.alwaysTrue()).get(0);
    assertThat(live.getAttributes().addedVersion()).hasValue(readVersion + 1);
    assertThat(live.getDeletedRowCount()).isOne();
  }

  @Test
  void exemptsOnlyTheNamedAttempts() {
    SentAttempt named = sendAttempt(first, List.of(), List.of(file));
    named.outcome().join();
    long otherVersion;
    try (Append append = table.beginAppend()) {
      append.addFile(createFile(append.getFileAllocator()));
      otherVersion = append.commitWithoutBatchId().version();
    }

    assertConflict(sendAttempt(second, List.of(), List.of(), named), otherVersion);
  }

  @Test
  void refusesTheSuccessorOfAnAttemptThatNeverLands() {
    SentAttempt unknown = new SentAttempt(7, null, new CompletableFuture<>());

    assertConflict(sendAttempt(first, List.of(), List.of(file), unknown), 0);
    assertThat(sendAttempt(first, List.of(), List.of(file)).outcome().join().version())
        .isEqualTo(readVersion + 1);
  }

  @Test
  void refusesTheRemovalOfADescriptionThatAPrecedingAttemptReplaced() {
    SentAttempt addition = sendAttempt(first, List.of(), List.of(file));
    DataFile masked = deleteRows(second, 1);
    SentAttempt deletion = sendAttempt(second, List.of(file), List.of(masked), addition);
    SequencedWrite third = beginWrite();

    assertConflict(
        sendAttempt(third, List.of(file), List.of(deleteRows(third, 2)), addition, deletion), 0);
    sendAttempt(third, List.of(masked), List.of(), addition, deletion).outcome().join();
    assertThat(table.getSnapshot().getFileCount()).isZero();
  }

  @Test
  void refusesTheRemovalOfAFileThatWasNeverAdded() {
    SentAttempt empty = sendAttempt(first, List.of(), List.of());

    assertConflict(sendAttempt(second, List.of(file), List.of(), empty), 0);
  }

  private static void assertConflict(SentAttempt attempt, long expectedVersion) {
    assertThatThrownBy(attempt.outcome()::join)
        .cause()
        .isInstanceOfSatisfying(
            CommitConflictException.class,
            conflict -> assertThat(conflict.getConflictingVersion()).isEqualTo(expectedVersion));
  }

  private SentAttempt sendAttempt(
      SequencedWrite write,
      List<DataFile> removed,
      List<DataFile> added,
      SentAttempt... preceding) {
    return write.sendAttempt(
        new SequencedWrite.Content(
            "upsert",
            EntryPurpose.UPSERT,
            List.of(GroupedBatch.of(BatchId.of("writer", batchCount++), "upsert")),
            BoundPredicate.ALWAYS_TRUE,
            DefinitionCheck.NONE),
        removed,
        added,
        new SequencedWrite.Position(
            readVersion,
            readVersion,
            table.getSnapshot().getFormat(),
            Arrays.stream(preceding).map(SentAttempt::requestId).toList(),
            List.of(),
            /* lockLeaseId= */ 0,
            /* keepsLock= */ false));
  }

  private SequencedWrite beginWrite() {
    return lease.beginWrite((files, requestId) -> {}).join();
  }

  private DataFile deleteRows(SequencedWrite write, int rowCount) {
    return file.withDeletionVector(
        new DeletionVector(
            write.getFileAllocator().allocateVectorPath(), 4, 20, rowCount, 1, List.of()));
  }

  private static DataFile createFile(FileAllocator allocator) {
    return DataFile.builder()
        .setPath(allocator.allocatePath())
        .setByteCount(100)
        .setRowCount(10)
        .build();
  }
}
