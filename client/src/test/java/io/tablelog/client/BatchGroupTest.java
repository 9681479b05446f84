package io.tablelog.client;

import static io.tablelog.client.TestFiles.addFiles;
import static io.tablelog.client.TestFiles.appendBatch;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.Maps;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.file.Upload;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.core.service.ServiceException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchGroupTest extends InterceptedFixture {
  @Test
  void givesEveryMemberTheVersionOfItsGroup() {
    Committed committed = commitGroup(table, createMember("a", 1), createMember("b", 7));

    assertThat(committed).isEqualTo(new Committed(2, false));
    assertThat(table.findLastBatch("b")).contains(new CommittedBatch(createBatchId("b", 7), 2));
    assertThat(table.findDuplicate(createBatchId("a", 1), "upsert"))
        .contains(new Committed(2, true));
    assertThatThrownBy(() -> appendBatch(table, createBatchId("a", 1)))
        .isInstanceOf(OperationMismatchException.class);
    assertThat(table.readHistory(1, 2).iterator().next().members())
        .containsExactly(
            new HistoryEntry.Member(createBatchId("a", 1), "upsert", ""),
            new HistoryEntry.Member(createBatchId("b", 7), "upsert", ""));
  }

  @Test
  void readsTheEntryOfAGroupOnceForAllItsWriters() {
    commitGroup(table, createMember("a", 1), createMember("b", 7), createMember("c", 2));
    commitGroup(table, createMember("b", 8), createMember("d", 1));
    List<Long> readVersions = new CopyOnWriteArrayList<>();
    changesHandler =
        request -> {
          readVersions.add(request.getThroughVersion());
          return pool.readChanges(request);
        };

    List<WriterInfo> writers =
        intercepted.loadTable(table.getName()).thenCompose(AsyncTable::listWriters).join();

    assertThat(writers)
        .map(writer -> writer.lastBatch().batch().writerId() + "@" + writer.lastBatch().version())
        .containsExactlyInAnyOrder("a@2", "b@3", "c@2", "d@3");
    assertThat(readVersions).containsExactlyInAnyOrder(2L, 3L);
  }

  @Test
  void reportsEachFailedMemberAndCommitsTheOthersInTheSameTransaction() {
    commitGroup(
        table,
        createMember("rerun", 1),
        createMember("resent", 1).withRequestId(5),
        createMember("source", 1),
        createMember("operation", 1));
    long closedLeaseId = table.openLease(Duration.ofHours(1)).getId();
    table.releaseLease(closedLeaseId);
    GroupedBatch valid = createMember("valid", 1);
    List<GroupedBatch> members =
        List.of(
            createMember("rerun", 1),
            createMember("resent", 1).withRequestId(5),
            GroupedBatch.of(BatchId.of("source", 1).withSourceId("other"), "upsert"),
            GroupedBatch.of(createBatchId("operation", 1), "append"),
            valid,
            valid,
            createMember("closed", 1).withLease(closedLeaseId, List.of()),
            createMember("unopened", 1).withLease(99, List.of()),
            GroupedBatch.of(BatchId.of("long", 1), "x".repeat(2000)));

    try (Transaction transaction = table.beginTransaction()) {
      GroupRefusedException refused =
          catchThrowableOfType(
              GroupRefusedException.class,
              () -> Blocking.awaitCommit(transaction.getAsync().commitGroup(members)));

      assertThat(refused.getDuplicates())
          .isEqualTo(Map.of(0, new Committed(2, true), 1, new Committed(2, false)));
      assertThat(listFailureTypes(refused))
          .isEqualTo(
              Map.of(
                  2, SourceIdMismatchException.class,
                  3, OperationMismatchException.class,
                  5, CommitOutcomeUnknownException.class,
                  6, LeaseClosedException.class,
                  7, IllegalArgumentException.class,
                  8, IllegalArgumentException.class));
      assertThat(table.findBatch(valid.getBatch())).isEmpty();
      addFiles(transaction, "a", 1);
      assertThat(transaction.getAsync().commitGroup(List.of(valid)).join().version()).isEqualTo(3);
    }
  }

  @Test
  void commitsABatchOnlyDirectlyAfterItsPredecessor() {
    commitGroup(
        table, createMember("a", 0).withPredecessor(PreviousBatch.NONE), createSuccessor("a", 1));

    GroupRefusedException refused =
        catchRefusal(
            table,
            createSuccessor("a", 3),
            createMember("a", 4).withPredecessor(PreviousBatch.of(createBatchId("a", 0))),
            createMember("a", 5).withPredecessor(new PreviousBatch(1, "other")),
            createMember("a", 6).withPredecessor(PreviousBatch.NONE));

    assertThat(refused.getFailures().values())
        .extracting(failure -> ((PredecessorException) failure).isMissing())
        .containsExactly(true, false, false, false);
    assertThat(commitGroup(table, createSuccessor("a", 2), createSuccessor("a", 3)).version())
        .isEqualTo(3);
  }

  @Test
  void leavesTheSecondSuccessorOfOneBatchUndecided() {
    commitGroup(table, createMember("a", 0));
    GroupedBatch fork =
        createMember("a", 2).withPredecessor(PreviousBatch.of(createBatchId("a", 0)));

    assertThat(listFailureTypes(catchRefusal(table, createSuccessor("a", 1), fork)))
        .isEqualTo(Map.of(1, CommitOutcomeUnknownException.class));
    assertThat(commitGroup(table, fork).version()).isEqualTo(3);
  }

  @Test
  void refusesALateCopyOfARequestWhosePredecessorWasMissing() {
    AsyncTransaction transaction = intercepted.loadTable("tags").join().beginTransaction().join();
    List<CommitRequest> requests = new CopyOnWriteArrayList<>();
    commitHandler =
        request -> {
          requests.add(request);
          return pool.submitCommit(request);
        };
    transaction.setPredecessor(PreviousBatch.of(createBatchId("a", 0)));
    assertThatThrownBy(transaction.commitBatch(createBatchId("a", 1))::join)
        .hasCauseInstanceOf(PredecessorException.class);

    appendBatch(table, createBatchId("a", 0));

    assertThat(pool.submitCommit(requests.get(0)).join().getRefusal().getReason())
        .isEqualTo(Refusal.Reason.PREDECESSOR_UNREAD);
    transaction.advanceReadVersion().join();
    assertThat(transaction.commitBatch(createBatchId("a", 1)).join().version()).isEqualTo(3);
  }

  @Test
  void appendsAfterAPredecessorThatAnotherProcessCommitted() {
    try (Catalog other = Catalog.builder().setObjectStore(store).build()) {
      commitGroup(other.loadTable("tags"), createMember("a", 0));
    }

    assertThat(commitGroup(table, createSuccessor("a", 1)).version()).isEqualTo(3);
  }

  @Test
  void findsMembersAndPredecessorsInACheckpoint() {
    List<String> writerIds = IntStream.range(0, 300).mapToObj(index -> "w" + index).toList();
    GroupedBatch[] members =
        writerIds.stream().map(id -> createMember(id, 0)).toArray(GroupedBatch[]::new);
    GroupedBatch[] successors =
        writerIds.stream().map(id -> createSuccessor(id, 1)).toArray(GroupedBatch[]::new);
    commitGroup(table, members);
    assertThat(pool.getEngine("tags").writeCheckpoint().join()).isTrue();

    try (Catalog restarted = Catalog.builder().setObjectStore(store).build()) {
      Table cold = restarted.loadTable("tags");

      assertThat(commitGroup(cold, successors).version()).isEqualTo(3);
      assertThat(catchRefusal(cold, members).getDuplicates().values())
          .hasSize(300)
          .containsOnly(new Committed(2, true));
    }
  }

  @Test
  void rejectsOnlyTheMemberThatLacksARequiredBatchId() {
    table.alterTable(SchemaChange.setProperty(TableProperties.REQUIRE_BATCH_ID, "true"));
    GroupedBatch unnamed = GroupedBatch.of(BatchGroups.generateBatchId("handle", 1), "upsert");

    assertThat(listFailureTypes(catchRefusal(table, createMember("a", 0), unnamed)))
        .isEqualTo(Map.of(1, IllegalArgumentException.class));
  }

  @Test
  void deletesOnlyConsumedInputsOfOpenLease() {
    long leaseId = table.openLease(Duration.ofHours(1)).getId();
    String consumedKey = new Upload(leaseId, 1).createDataKey("input");
    String pendingKey = new Upload(leaseId, 10).createDataKey("input");
    table.getObjectStore().putObject(consumedKey, new byte[1]).join();
    table.getObjectStore().putObject(pendingKey, new byte[1]).join();
    commitGroup(table, createMember("a", 0).withLease(leaseId, List.of(1L)));

    var unused = table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO));

    assertThat(table.getObjectStore().headObject(consumedKey).join()).isEmpty();
    assertThat(table.getObjectStore().headObject(pendingKey).join()).isPresent();
  }

  @Test
  void consumesAnInputOnce() {
    long leaseId = table.openLease(Duration.ofHours(1)).getId();
    commitGroup(table, createMember("a", 0).withLease(leaseId, List.of(1L)));

    GroupRefusedException refused =
        catchRefusal(
            table,
            createMember("a", 1).withLease(leaseId, List.of(1L)),
            createMember("a", 2).withLease(leaseId, List.of(2L)),
            createMember("a", 3).withLease(leaseId, List.of(2L)),
            createMember("a", 4).withLease(leaseId, List.of(3L, 3L)));

    assertThat(listFailureTypes(refused))
        .isEqualTo(
            Map.of(
                0, FilesAlreadyAddedException.class,
                2, CommitOutcomeUnknownException.class,
                3, IllegalArgumentException.class));
  }

  @Test
  void resendsOnlyTheSameMembersAfterAnUnknownOutcome() {
    AsyncTransaction transaction = intercepted.loadTable("tags").join().beginTransaction().join();
    List<GroupedBatch> members = List.of(createMember("a", 0), createMember("b", 0));
    commitHandler =
        request ->
            pool.submitCommit(request)
                .thenApply(
                    response -> {
                      throw new ServiceException(ServiceException.Code.INTERNAL, "Lost response");
                    });
    assertThatThrownBy(transaction.commitGroup(members)::join)
        .hasCauseInstanceOf(CommitOutcomeUnknownException.class);
    commitHandler = pool::submitCommit;

    assertThatThrownBy(transaction.commitGroup(members.subList(0, 1))::join)
        .hasCauseInstanceOf(IllegalStateException.class);
    assertThat(transaction.commitGroup(members).join()).isEqualTo(new Committed(2, false));
  }

  @Test
  void flagsTheMembersThatARestoreHasUndone() {
    commitGroup(table, createMember("a", 0));
    commitGroup(table, createMember("a", 1), createMember("b", 1));
    table.restoreVersion(2, BatchId.of("restore", 0));

    assertThat(catchRefusal(table, createMember("a", 0), createMember("b", 1)).getDuplicates())
        .isEqualTo(Map.of(0, new Committed(2, true, false), 1, new Committed(3, true, true)));
  }

  @Test
  void reportsCommittedMembersBeforeADroppedTable() {
    commitGroup(table, createMember("a", 0));
    try (Append append = table.beginAppend()) {
      catalog.dropTable("tags");
      List<GroupedBatch> members = List.of(createMember("a", 0), createMember("b", 0));

      assertThatThrownBy(BatchGroups.commitAppend(append, members)::join)
          .hasCauseInstanceOf(GroupRefusedException.class);
      assertThatThrownBy(BatchGroups.commitAppend(append, members.subList(1, 2))::join)
          .hasCauseInstanceOf(TableDroppedException.class);
    }
  }

  @Test
  void logsTheMembersOnlyInTheDataEntryOfASchemaChange() {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.setSchemaChanges(SchemaChange.addColumn("score", PrimitiveType.INT));
      transaction.getAsync().commitGroup(List.of(createMember("a", 0))).join();
    }

    assertThat(table.readHistory(1, 3))
        .extracting(entry -> entry.members().size())
        .containsExactly(0, 1);
  }

  private static BatchId createBatchId(String writerId, long batchNumber) {
    return BatchId.of(writerId, batchNumber).withSourceId("offset " + batchNumber);
  }

  private static GroupedBatch createMember(String writerId, long batchNumber) {
    return GroupedBatch.of(createBatchId(writerId, batchNumber), "upsert");
  }

  private static GroupedBatch createSuccessor(String writerId, long batchNumber) {
    return createMember(writerId, batchNumber)
        .withPredecessor(PreviousBatch.of(createBatchId(writerId, batchNumber - 1)));
  }

  private static Committed commitGroup(Table target, GroupedBatch... members) {
    try (Append append = target.beginAppend()) {
      addFiles(append, "a", 1);
      return Blocking.awaitCommit(BatchGroups.commitAppend(append, List.of(members)));
    }
  }

  private static GroupRefusedException catchRefusal(Table target, GroupedBatch... members) {
    return requireNonNull(
        catchThrowableOfType(GroupRefusedException.class, () -> commitGroup(target, members)));
  }

  private static Map<Integer, Class<?>> listFailureTypes(GroupRefusedException refused) {
    return Maps.transformValues(refused.getFailures(), RuntimeException::getClass);
  }
}
