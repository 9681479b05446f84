package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.tablelog.core.cleanup.Cleaner;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.format.TableFormat;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.Capabilities;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.Value;
import io.tablelog.core.state.ControlState;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.core.state.StateDigest;
import io.tablelog.core.state.StateTransition;
import io.tablelog.core.state.TableState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormatVersionTest {
  private static final LeaseHolder HOLDER =
      LeaseHolder.newBuilder()
          .setKind(LeaseHolder.Kind.DURABLE)
          .setPrincipal("étl] 1%")
          .setHost("a")
          .build();

  @Test
  void recordsTheHolderInTypedFieldsOnlyAfterTheUpgrade() {
    TestTable table = new TestTable(1);
    Lease before = openLease(table, "job", HOLDER);
    upgradeTable(table);
    Lease after = openLease(table, "job [principal other]", HOLDER);

    assertThat(before.hasHolder()).isFalse();
    assertThat(LeaseHolders.getHolder(before).getPrincipal()).isEqualTo(HOLDER.getPrincipal());
    assertThat(LeaseHolders.getHolder(after)).isEqualTo(HOLDER);
  }

  @Test
  void recordsTheWriterThatLastUsedALease() {
    TestTable table = new TestTable();
    table.commitRequest(table.createAppend("stream", 1, table.createFiles(1, 1)));

    assertThat(getLease(table, table.leaseId).getHolder().getWriterId()).isEqualTo("stream");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void writesCheckpointsBesideAClientThatIsNamedCheckpoint(int formatVersion) {
    TestTable table = new TestTable(formatVersion);
    long leaseId = openLease(table, "checkpoint", LeaseHolder.getDefaultInstance()).getId();
    for (int index = 0; index < 20; index++) {
      table.commitRequest(
          TestTable.createRequest(
              LogRecord.newBuilder().setRenewLease(RenewLease.newBuilder().setLeaseId(leaseId))));
    }
    table.engine.awaitCheckpoint().join();

    assertThat(table.engine.confirmHead().join().getHeader().hasCheckpoint()).isTrue();
  }

  @Test
  void removesAFileWithoutStatisticsOnlyAfterTheUpgrade() {
    TestTable table = new TestTable(1);
    DataFile rebuilt = table.createFiles(1, 1).get(0);
    DataFile file =
        rebuilt.toBuilder()
            .addStatistics(new ColumnStatistics(1, 0, 0, Value.ofLong(1), Value.ofLong(1)))
            .build();
    DataFile bare = file.retainStatistics(fieldId -> false);

    assertThatThrownBy(() -> table.commitRequest(table.createAppend("stream", 1, List.of(bare))))
        .hasMessageContaining("omits statistics");
    table.commitRequest(table.createAppend("stream", 1, List.of(file)));
    assertThatThrownBy(() -> removeFile(table, bare))
        .hasMessageContaining("tablelog upgrade events");
    upgradeTable(table);
    assertThat(removeFile(table, rebuilt).getRefusal().getReason())
        .isEqualTo(Refusal.Reason.FILE_NOT_LIVE);
    assertThat(removeFile(table, bare).getAccepted().getVersion()).isEqualTo(3);

    assertThat(TestTable.scanFiles(table.engine, 3)).isEmpty();
    assertThat(table.engine.writeCheckpoint().join()).isTrue();
    assertThat(table.engine.confirmHead().join().getHeader().getFileDigest()).isZero();
  }

  @Test
  void readsButNeitherWritesNorCleansWithAnUnknownWriterFeature() {
    TestTable table = new TestTable();
    List<DataFile> files = table.createFiles(1, 2);
    table.commitRequest(table.createAppend("stream", 1, files));
    appendFutureObject(
        table, TableFormats.VERSION_2.toBuilder().addWriterFeatures("future").build());
    TableEngine engine = table.startEngine("");

    assertThat(TestTable.scanFiles(engine, 2)).isEqualTo(files);
    assertThat(engine.confirmHead().join().getHeader().getFormat().getWriterFeaturesList())
        .containsExactly("future");
    assertThatThrownBy(() -> table.commitRequest(table.createAppend("stream", 2, List.of())))
        .hasMessageContaining("writerFeatures=[future]");
    assertThatThrownBy(
            Cleaner.runPass(
                    engine,
                    engine,
                    TestTable.NAME,
                    SystemScheduler.getInstance(),
                    CleanupOptions.DEFAULT)
                ::join)
        .hasMessageContaining("writerFeatures=[future]");
  }

  @Test
  void addsAFeatureInTheLogObjectOfItsFirstAcceptedUse() {
    TestTable table = new TestTable();
    CommitRequest.Builder refused = createFeatureAppend(table, 1).setRequiredDefinitionVersion(0);
    assertThat(table.commitRequest(refused).hasRefusal()).isTrue();
    assertThat(table.engine.confirmHead().join().getHeader().getFormat())
        .isEqualTo(TableFormats.VERSION_2);

    table.commitRequest(createFeatureAppend(table, 1));
    LogObject first = readHeadObject(table);
    table.commitRequest(createFeatureAppend(table, 2));

    assertThat(first.getRecordsList())
        .extracting(LogRecord::getKindCase)
        .containsExactly(LogRecord.KindCase.UPGRADE_FORMAT, LogRecord.KindCase.ENTRY);
    assertThat(first.getReaderFeaturesList()).containsExactly("batch-groups");
    assertThat(readHeadObject(table).getRecordsList()).hasSize(1);
  }

  @Test
  void addsAWriterFeatureWhenBatchIdsBecomeRequired() {
    assertThat(commitBatchIdProperty("false")).isEqualTo(TableFormats.VERSION_2);
    assertThat(commitBatchIdProperty("true"))
        .isEqualTo(
            TableFormats.VERSION_2.toBuilder().addWriterFeatures("required-batch-ids").build());
  }

  private static TableFormat commitBatchIdProperty(String value) {
    TestTable table = new TestTable();
    CommitRequest.Builder request = table.createAppend("alter", 1, List.of());
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .getAlterBuilder()
        .setBaseDefinitionVersion(1)
        .setDefinition(table.engine.confirmHead().join().getHeader().getDefinition())
        .getDefinitionBuilder()
        .addPropertiesBuilder()
        .setKey("require-batch-id")
        .setValue(value);
    assertThat(table.commitRequest(request).hasAccepted()).isTrue();
    return table.engine.confirmHead().join().getHeader().getFormat();
  }

  @Test
  void rejectsAFeatureThatTheCommitterOrTheFormatVersionLacks() {
    TestTable table = new TestTable();
    TestTable unupgraded = new TestTable(1);

    assertThatThrownBy(
            () -> table.commitRequest(createFeatureAppend(table, 1).addRequiredFeatures("future")))
        .hasMessageContaining("features=[batch-groups, future]");
    assertThatThrownBy(() -> unupgraded.commitRequest(createFeatureAppend(unupgraded, 1)))
        .hasMessageContaining("tablelog upgrade events");
  }

  @Test
  void acceptsOnlyBlindAppendsOfAClientThatLacksAFeature() {
    TestTable table = new TestTable();
    table.commitRequest(createFeatureAppend(table, 1));
    CommitRequest.Builder append =
        table
            .createAppend("old", 1, List.of())
            .setCapabilities(Capabilities.newBuilder().setFormatVersion(2));
    CommitRequest.Builder write =
        append
            .clone()
            .setReadVersion(2)
            .addReadPredicates(TestTable.bindPredicate(Predicates.alwaysTrue()));

    assertThatThrownBy(() -> table.commitRequest(write))
        .hasMessageContaining("features=[batch-groups]");
    assertThat(table.commitRequest(append).getAccepted().getVersion()).isEqualTo(3);
  }

  @Test
  void stopsAtAnUnknownReaderFeature() {
    TestTable table = new TestTable();
    appendFutureObject(
        table, TableFormats.VERSION_2.toBuilder().addReaderFeatures("future").build());

    assertThatThrownBy(table::getVersion).hasMessageContaining("features=[future]");
  }

  @Test
  void selectsTheDigestOfAnUnknownFieldByItsNumber() {
    TableHeader known =
        TableHeader.newBuilder().setVersion(7).setFormat(TableFormats.VERSION_2).build();
    StateDigest digest = computeDigest(known);
    TableHeader withWriterField = known.toBuilder().setUnknownFields(createField(64)).build();

    assertThat(computeDigest(known.toBuilder().setUnknownFields(createField(128)).build()))
        .isEqualTo(digest);
    assertThat(computeDigest(withWriterField).readerDigest()).isEqualTo(digest.readerDigest());
    assertThat(computeDigest(withWriterField).writerDigest()).isNotEqualTo(digest.writerDigest());
    assertThat(
            computeDigest(known.toBuilder().setUnknownFields(createField(63)).build())
                .readerDigest())
        .isNotEqualTo(digest.readerDigest());
  }

  /** Writes what a later release would: a feature, a record of it, and a digest of its state. */
  private static void appendFutureObject(TestTable table, TableFormat format) {
    TableState head = table.engine.confirmHead().join();
    LogRecord upgrade = LogRecord.newBuilder().setUpgradeFormat(format).build();
    StateTransition transition =
        new StateTransition(head.control(), head.getSequence() + 1, head.position().timestampMs());
    transition.applyRecord(upgrade);
    LogObject object =
        transition
            .describeState(LogObject.newBuilder())
            .setPreviousChecksum(head.position().checksum())
            .addRecords(upgrade)
            .addRecords(LogRecord.newBuilder().setUnknownFields(createField(64)))
            .setWriterStateDigest(1)
            .build();
    table
        .engine
        .getStore()
        .putObject(LogFile.getKey(object.getSequence()), LogFile.encodeBody(object))
        .join();
  }

  private static CommitRequest.Builder createFeatureAppend(TestTable table, long batchNumber) {
    return table.createAppend("stream", batchNumber, List.of()).addRequiredFeatures("batch-groups");
  }

  private static LogObject readHeadObject(TestTable table) {
    long sequence = table.engine.confirmHead().join().getSequence();
    return table.engine.getLog().readFile(sequence).join().body();
  }

  private static UnknownFieldSet createField(int fieldNumber) {
    return UnknownFieldSet.newBuilder().mergeVarintField(fieldNumber, 1).build();
  }

  private static StateDigest computeDigest(TableHeader header) {
    return ControlState.restoreState(header, List.of()).computeDigest();
  }

  private static void upgradeTable(TestTable table) {
    table.commitRequest(
        TestTable.createRequest(LogRecord.newBuilder().setUpgradeFormat(TableFormats.VERSION_2)));
  }

  private static CommitResponse removeFile(TestTable table, DataFile file) {
    return table.commitRequest(
        table
            .createChange("delete", 1, DataChange.Kind.WRITE, List.of(), List.of(file))
            .setReadVersion(2));
  }

  private static Lease openLease(TestTable table, String owner, LeaseHolder holder) {
    OpenLease.Builder lease = OpenLease.newBuilder().setOwner(owner).setTimeoutMs(60_000);
    return getLease(
        table,
        table
            .commitRequest(
                TestTable.createRequest(LogRecord.newBuilder().setOpenLease(lease))
                    .setLeaseHolder(holder))
            .getAccepted()
            .getLeaseId());
  }

  private static Lease getLease(TestTable table, long leaseId) {
    return table.engine.confirmHead().join().getLeases().get(leaseId);
  }
}
