package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.CleanupProgress;
import io.tablelog.core.format.CloseLease;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.DropTable;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.MarkLease;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.format.Reservation;
import io.tablelog.core.format.Retention;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.ControlState;
import io.tablelog.core.state.StateTransition;
import io.tablelog.core.state.TableState;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends the engine requests that a correct, up-to-date client or cleaner never sends. */
@Timeout(120)
class SafetyRulesTest {
  private final TestTable table = new TestTable();

  @Test
  void refusesARetentionBeyondAPinnedVersion() {
    Retention pinned = appendFile();
    table.openLease(true);
    Retention later = appendFile();

    assertThat(commitRecord(LogRecord.newBuilder().setRetain(later)).getRefusal().getMessage())
        .contains("pins version 2");
    assertThat(commitRecord(LogRecord.newBuilder().setRetain(pinned)).hasAccepted()).isTrue();
    assertThat(commitRecord(LogRecord.newBuilder().setRetain(pinned)).getRefusal().getMessage())
        .contains("already starts");
  }

  @Test
  void reportsThatTheLogEndsBeforeAVersionThatTheClientHasSeen() {
    ReadRequest.Builder request = ReadRequest.newBuilder().setMinimumVersion(2);

    assertThatThrownBy(() -> table.engine.readSnapshot(request.build()).join())
        .hasMessageContaining("lost log objects");
    assertThatThrownBy(
            () -> table.engine.readSnapshot(request.setMaxStalenessMs(1000).build()).join())
        .hasMessageContaining("lost log objects");
  }

  @Test
  void rejectsCleanupDecisionsThatDisagreeWithTheLog() {
    Retention head = appendFile();

    assertRejected(
        LogRecord.newBuilder().setRetain(head.toBuilder().setSequence(1)), "does not hold");
    assertRejected(
        LogRecord.newBuilder()
            .setRetain(Retention.newBuilder().setVersion(9).setSequence(head.getSequence() + 1)),
        "does not hold");
    for (CleanupProgress.Builder progress :
        List.of(
            CleanupProgress.newBuilder().setSweptSequence(99),
            CleanupProgress.newBuilder().setDeletedThrough(Retention.newBuilder().setVersion(1)),
            CleanupProgress.newBuilder()
                .setDeletedThrough(Retention.newBuilder().setSequence(1)))) {
      assertRejected(LogRecord.newBuilder().setRecordCleanup(progress), "is ahead");
    }
  }

  @Test
  void expiresOnlyAMarkedLeaseThatWasNotRenewed() {
    LogRecord.Builder expiry =
        LogRecord.newBuilder()
            .setCloseLease(
                CloseLease.newBuilder().setLeaseId(table.leaseId).setExpiredRenewalCount(0));
    LogRecord.Builder mark =
        LogRecord.newBuilder().setMarkLease(MarkLease.newBuilder().setLeaseId(table.leaseId));

    assertThat(commitRecord(expiry).hasRefusal()).isTrue();
    appendFile();
    assertThat(commitRecord(mark).hasRefusal()).isTrue();

    mark.getMarkLeaseBuilder().setRenewalCount(1);
    expiry.getCloseLeaseBuilder().setExpiredRenewalCount(1);
    assertThat(commitRecord(mark).hasAccepted()).isTrue();
    assertThat(commitRecord(expiry).hasAccepted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 99})
  void rejectsACheckpointOutsideTheLog(long sequence) {
    assertRejected(createPublication(sequence), "A checkpoint needs a sequence");
  }

  @Test
  void rejectsMalformedLeaseRecords() {
    OpenLease lease = OpenLease.newBuilder().setTimeoutMs(1000).build();
    RenewLease renewal = RenewLease.newBuilder().setLeaseId(table.leaseId).build();

    assertRejected(LogRecord.newBuilder(), "no record");
    assertRejected(
        LogRecord.newBuilder().setOpenLease(lease.toBuilder().setTimeoutMs(0)), "timeout");
    assertRejected(
        LogRecord.newBuilder().setOpenLease(lease.toBuilder().setTimeoutMs(Long.MAX_VALUE)),
        "timeout");
    assertRejected(
        LogRecord.newBuilder().setOpenLease(lease.toBuilder().setOwner("x".repeat(1025))),
        "owner has");
    assertRejected(
        LogRecord.newBuilder().setOpenLease(lease.toBuilder().setOwner("x".repeat(3 << 20))),
        "The record has");
    assertRejected(
        LogRecord.newBuilder().setRenewLease(renewal.toBuilder().setLeaseId(999_999)),
        "never opened");
    assertRejected(
        LogRecord.newBuilder()
            .setRenewLease(
                renewal.toBuilder()
                    .setReservation(Reservation.newBuilder().setDurationMs(Long.MAX_VALUE))),
        "must last at most");
  }

  @Test
  void rejectsMalformedEntries() {
    DataFile unpartitioned =
        DataFile.builder().setPath(table.allocateUpload().createDataKey("f")).build();

    assertEntryRejected(entry -> entry.getBatchBuilder().setIncarnation(0), "no incarnation=0");
    assertEntryRejected(entry -> entry.getBatchBuilder().setIncarnation(2), "no incarnation=2");
    assertEntryRejected(
        entry ->
            entry
                .setCreate(TableDefinitionCodec.encodeDefinition(TestTable.DEFINITION))
                .getBatchBuilder()
                .setIncarnation(2),
        "no incarnation=2");
    assertEntryRejected(
        entry -> entry.getBatchBuilder().setBatchNumber(-1), "must not be negative");
    assertEntryRejected(entry -> entry.setOperation("x".repeat(1025)), "operation has");
    assertEntryRejected(Entry.Builder::clearData, "no change");
    assertEntryRejected(entry -> entry.getDataBuilder().setKindValue(99), "kind=99");
    assertEntryRejected(
        entry ->
            entry
                .getDataBuilder()
                .setAdded(FileSets.createInline(FileList.of(List.of(unpartitioned)))),
        "partition fields");
  }

  @Test
  void altersOnlyTheCurrentDefinitionAndOnlyLegally() {
    TableDefinition renamed =
        TestTable.DEFINITION.applyChanges(SchemaChange.renameColumn("id", "key"));

    assertRejected(
        createAlter(1, 1, TableDefinition.parseText("id string, day bigint", "day")),
        "Cannot change field");
    assertRejected(createAlter(1, 2, renamed), "No definition has version=2");
    assertThat(table.commitRequest(createAlter(1, 1, renamed)).hasAccepted()).isTrue();
    assertThat(table.commitRequest(createAlter(2, 1, renamed)).hasRefusal()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2})
  void rejectsAReadVersionOutsideTheIncarnation(long readVersion) {
    assertRejected(
        table
            .createAppend("reader", 1, List.of())
            .setReadVersion(readVersion)
            .addReadPredicates(TestTable.bindPredicate(Predicates.alwaysTrue())),
        "is not a version of incarnation=1");
  }

  @Test
  void reportsAClosedLeaseInAnEarlyCheck() {
    CommitRequest.Builder check = table.createAppend("reader", 1, List.of());
    check
        .getRecordBuilder()
        .getEntryBuilder()
        .getDataBuilder()
        .setTransactionLeaseId(table.leaseId);
    assertThat(table.engine.checkConflicts(check.build()).join().hasRefusal()).isFalse();

    commitRecord(
        LogRecord.newBuilder().setCloseLease(CloseLease.newBuilder().setLeaseId(table.leaseId)));

    assertThat(table.engine.checkConflicts(check.build()).join().getRefusal().getReason())
        .isEqualTo(Refusal.Reason.LEASE_CLOSED);
  }

  @Test
  void restoresExactlyTheFilesOfAVersion() {
    List<DataFile> files = table.createFiles(1, 2);
    table.commitRequest(table.createAppend("writer", 1, files));
    table.commitRequest(createRemoval(1, files, 2));

    assertRejected(createRestore(2, files.subList(0, 1), 3), "does not yield the files");
    assertRejected(createRestore(2, table.createFiles(1, 2), 3), "does not yield the files");
    assertRejected(createRestore(0, List.of(), 3), "restoredVersion=0");
    assertThat(table.commitRequest(createRestore(2, files, 2)).getRefusal().getVersion())
        .isEqualTo(3);
    assertThat(table.commitRequest(createRestore(2, files, 3)).hasAccepted()).isTrue();
  }

  /** The larger count makes the entries stage their file lists. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30_000})
  void conflictsWithARemovalOrRestoreOfTheSameFile(int fileCount) {
    List<DataFile> files = table.createFiles(1, fileCount);
    table.commitRequest(table.createAppend("writer", 1, files));
    table.commitRequest(createRemoval(1, files, 2));
    table.commitRequest(createRestore(2, files, 3));

    assertThat(
            table.commitRequest(createRemoval(2, files.subList(0, 1), 2)).getRefusal().getVersion())
        .isEqualTo(3);
    assertThat(
            table.commitRequest(createRemoval(2, files.subList(0, 1), 3)).getRefusal().getVersion())
        .isEqualTo(4);
  }

  @Test
  void showsCleanupEachRemovalAndEachRestoreThatItHasNotPassed() {
    List<DataFile> files = table.createFiles(1, 1);
    table.commitRequest(table.createAppend("writer", 1, files));
    table.commitRequest(createRemoval(1, files, 2));
    table.commitRequest(createRestore(2, files, 3));
    long sequence = table.engine.confirmHead().join().getSequence();
    Retention restore = Retention.newBuilder().setVersion(4).setSequence(sequence).build();
    commitRecord(LogRecord.newBuilder().setRetain(restore));
    commitRecord(
        LogRecord.newBuilder()
            .setRecordCleanup(CleanupProgress.newBuilder().setDeletedThrough(restore)));

    TableHeader header = table.engine.confirmHead().join().getHeader();
    assertThat(header.getGarbageSequencesList()).containsExactly(sequence, sequence - 1);
    assertThat(header.getRestoreSequencesList()).containsExactly(sequence);
  }

  @Test
  void refusesToReplayAnObjectWithAWrongDigestOrVersion() {
    LogObject first = table.engine.getLog().readFile(1).join().body();
    LogObject.Builder wrongVersion = first.toBuilder();
    wrongVersion.getRecordsBuilder(first.getRecordsCount() - 1).getEntryBuilder().setVersion(2);

    assertThatThrownBy(() -> replayFirstObject(first.toBuilder().setStateDigest(1)))
        .hasMessageContaining("state digest");
    assertThatThrownBy(() -> replayFirstObject(wrongVersion))
        .hasMessageContaining("version=2 follows version=0");
  }

  @Test
  void refusesRecordsOfADroppedIncarnation() {
    CommitRequest.Builder drop = table.createAppend("drop", 1, List.of());
    drop.getRecordBuilder().getEntryBuilder().setDrop(DropTable.getDefaultInstance());
    assertThat(table.commitRequest(createCreate(1)).getRefusal().getReason())
        .isEqualTo(Refusal.Reason.TABLE_EXISTS);
    table.commitRequest(drop);

    assertThat(
            List.of(
                table.commitRequest(table.createAppend("writer", 1, List.of())),
                commitRecord(
                    LogRecord.newBuilder()
                        .setOpenLease(
                            OpenLease.newBuilder().setTimeoutMs(1000).setIncarnation(1)))))
        .extracting(response -> response.getRefusal().getReason())
        .containsOnly(Refusal.Reason.TABLE_DROPPED);
    assertThat(table.commitRequest(createCreate(0)).getRefusal().getReason())
        .isEqualTo(Refusal.Reason.TABLE_EXISTS);
    assertThat(table.commitRequest(createCreate(1)).hasAccepted()).isTrue();
    assertThat(
            table
                .commitRequest(table.createAppend("writer", 1, List.of()))
                .getRefusal()
                .getReason())
        .isEqualTo(Refusal.Reason.TABLE_DROPPED);
  }

  @Test
  void rejectsAnEntryWhoseStagedListIsUnreadable() {
    CommitRequest.Builder append = table.createAppend("writer", 1, table.createFiles(1, 30_000));
    append
        .getRecordBuilder()
        .getEntryBuilder()
        .getDataBuilder()
        .getAddedBuilder()
        .getPartsBuilder(0)
        .setKey(table.allocateUpload().createMetadataKey("absent"));

    assertRejected(append, "unreadable");
  }

  @Test
  void refusesACheckpointThatBuildsOnASupersededOne() {
    table.engine.writeCheckpoint().join();

    assertThat(
            commitRecord(createPublication(table.engine.confirmHead().join().getSequence()))
                .getRefusal()
                .getReason())
        .isEqualTo(Refusal.Reason.SUPERSEDED);
  }

  @Test
  void findsABatchInACheckpointThatAnotherProcessWrote() {
    table.commitRequest(table.createAppend("writer", 1, List.of()));
    table.engine.writeCheckpoint().join();
    table.commitRequest(table.createAppend("writer", 2, List.of()));
    TableEngine other = table.startEngine("");
    other.submitCommit(table.createAppend("writer", 3, List.of()).build()).join();
    other.writeCheckpoint().join();
    table.engine.confirmHead().join();
    while (!table.engine.findState().orElseThrow().hasCurrentBase()) {
      Thread.onSpinWait();
    }

    assertThat(
            table
                .commitRequest(table.createAppend("writer", 3, List.of()))
                .getAccepted()
                .getDuplicate())
        .isTrue();
  }

  @Test
  void catchesUpToTheVersionThatAStaleReadRequires() {
    table.startEngine("").submitCommit(table.createAppend("writer", 1, List.of()).build()).join();
    ReadRequest request =
        ReadRequest.newBuilder().setMaxStalenessMs(3_600_000).setMinimumVersion(2).build();

    assertThat(table.engine.readSnapshot(request).join().getVersion()).isEqualTo(2);
    assertThatThrownBy(
            () ->
                table
                    .engine
                    .readSnapshot(
                        request.toBuilder().setResumeToken(ByteString.copyFromUtf8("page")).build())
                    .join())
        .hasMessageContaining("requires the version");
  }

  private CommitRequest.Builder createCreate(long droppedIncarnation) {
    CommitRequest.Builder request = table.createAppend("other-creator", 1, List.of());
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .setCreate(TableDefinitionCodec.encodeDefinition(TestTable.DEFINITION))
        .getBatchBuilder()
        .setIncarnation(droppedIncarnation);
    return request;
  }

  private LogRecord.Builder createPublication(long sequence) {
    LogRecord.Builder record = LogRecord.newBuilder();
    record
        .getPublishCheckpointBuilder()
        .getCheckpointBuilder()
        .setSequence(sequence)
        .getManifestBuilder()
        .setKey(table.allocateUpload().createMetadataKey("manifest"));
    return record;
  }

  private static ControlState replayFirstObject(LogObject.Builder object) {
    return StateTransition.replayLogFile(ControlState.EMPTY, 0, new LogFile(object.build(), 0, 0));
  }

  private CommitRequest.Builder createAlter(
      long batchNumber, long baseVersion, TableDefinition definition) {
    CommitRequest.Builder request = table.createAppend("alter", batchNumber, List.of());
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .getAlterBuilder()
        .setBaseDefinitionVersion(baseVersion)
        .setDefinition(TableDefinitionCodec.encodeDefinition(definition));
    return request;
  }

  private CommitRequest.Builder createRemoval(
      long batchNumber, List<DataFile> files, long readVersion) {
    return table
        .createChange("removal", batchNumber, DataChange.Kind.WRITE, List.of(), files)
        .setReadVersion(readVersion);
  }

  private CommitRequest.Builder createRestore(
      long version, List<DataFile> added, long readVersion) {
    CommitRequest.Builder request =
        table.createChange("restore", 1, DataChange.Kind.RESTORE, added, List.of());
    request.getRecordBuilder().getEntryBuilder().getDataBuilder().setRestoredVersion(version);
    return request.setReadVersion(readVersion);
  }

  private void assertEntryRejected(Consumer<Entry.Builder> corruptEntry, String expectedMessage) {
    CommitRequest.Builder request = table.createAppend("writer", 1, List.of());
    corruptEntry.accept(request.getRecordBuilder().getEntryBuilder());
    assertRejected(request, expectedMessage);
  }

  private void assertRejected(LogRecord.Builder record, String expectedMessage) {
    assertRejected(TestTable.createRequest(record), expectedMessage);
  }

  private void assertRejected(CommitRequest.Builder request, String expectedMessage) {
    assertThatThrownBy(() -> table.commitRequest(request))
        .cause()
        .hasMessageContaining(expectedMessage)
        .hasFieldOrPropertyWithValue("code", ServiceException.Code.INVALID_REQUEST);
  }

  /** Appends a file, and returns the position of its version. */
  @CanIgnoreReturnValue
  private Retention appendFile() {
    table.commitRequest(table.createAppend("writer", table.getVersion(), table.createFiles(1, 1)));
    TableState head = table.engine.confirmHead().join();
    return Retention.newBuilder()
        .setVersion(head.getVersion())
        .setSequence(head.getSequence())
        .build();
  }

  private CommitResponse commitRecord(LogRecord.Builder record) {
    return table.commitRequest(TestTable.createRequest(record));
  }
}
