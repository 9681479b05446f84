package io.tablelog.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tablelog.client.Append;
import io.tablelog.client.Backup;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.ReplicaPromotion;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.state.StagedObject;
import io.tablelog.testing.KnownBugs;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Transaction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that repeat a file name or an epoch, with or without repeating its rows. */
@Tag("slow")
class IcebergAppendRetryTest extends IcebergAppendFixture {
  private static final String FILE_NAME = "export.parquet";
  private static final Duration ONE_HOUR = Duration.ofHours(1);

  @Test
  void refusesAReusedNameWithAnotherSize() throws IOException {
    beginAppend(writeFileAt(getFixedLocation(), 1, "a")).commit();
    DataFile reused = writeFileAt(getFixedLocation(), 2, "a", "a");
    cleanUpAtAge(ONE_HOUR);

    assertResponse(sendAppend(beginAppend(reused, writeFile(3, "a"))), 400, "new name");
    assertThat(readIds()).containsExactly(1);
  }

  @Test
  void refusesAReusedNameWithTheSameSize() throws IOException {
    DataFile original = writeFileAt(getFixedLocation(), 1, "a");
    nameBatch(beginAppend(original), 1).commit();
    assertResponse(sendAppend(beginAppend(original)), 200, "");
    DataFile reused = writeFileAt(getFixedLocation(), 2, "a");
    assertThat(reused.fileSizeInBytes()).isEqualTo(original.fileSizeInBytes());
    Files.setLastModifiedTime(
        Path.of(reused.location()), FileTime.from(Instant.now().plusSeconds(2)));

    assertResponse(sendAppend(beginAppend(reused)), 400, "new name");
    assertResponse(sendAppend(nameBatch(beginAppend(reused), 1)), 200, "");
    cleanUpAtAge(ONE_HOUR);
    assertResponse(sendAppend(nameBatch(beginAppend(reused), 2)), 400, "only files");
    assertResponse(sendAppend(nameBatch(beginAppend(), 2)), 200, "");
    assertThat(readIds()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAReusedNameWithTheSameSizeAfterItsDeletion(boolean releasesLease) throws IOException {
    DataFile unchanged = writeFile(0, "a");
    beginAppend(unchanged, writeFileAt(getFixedLocation(), 1, "a")).commit();
    DataFile reused = writeFileAt(getFixedLocation(), 2, "a");
    Files.setLastModifiedTime(
        Path.of(reused.location()), FileTime.from(Instant.now().plusSeconds(2)));
    if (releasesLease) {
      releaseStagingLeases();
    }
    table.runCleanup(CleanupOptions.DEFAULT.withErasesNow(true));
    assertThat(listStagedObjects()).isEmpty();
    view = loadView(server, Map.of());

    assertResponse(sendAppend(beginAppend(reused)), 400, "new name");
    assertResponse(sendAppend(beginAppend(unchanged)), 200, "");
    assertThat(readIds()).containsExactly(0, 1);
  }

  @Test
  void refusesAReusedNameWithTheTimeOfItsCommit() throws Exception {
    DataFile original = writeFileAt(getFixedLocation(), 1, "a");
    FileTime uploadTime = Files.getLastModifiedTime(Path.of(original.location()));
    beginAppend(original).commit();
    DataFile reused = writeFileAt(getFixedLocation(), 2, "a");
    Files.setLastModifiedTime(Path.of(reused.location()), uploadTime);
    int status = sendAppend(beginAppend(reused)).statusCode();

    KnownBugs.expectFailure(
        "iceberg-deleted-upload-of-equal-size-is-skipped",
        "expected: 400 but was: 200",
        () -> assertThat(status).isEqualTo(400));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      409 | {"type": "assert-table-uuid", "uuid": "00000000-0000-0000-0000-000000000000"}
      409 | {"type": "assert-create"}
      409 | {"type": "assert-ref-snapshot-id", "ref": "audit", "snapshot-id": 1}
      409 | {"type": "assert-last-assigned-field-id", "last-assigned-field-id": 3}
      409 | {"type": "assert-current-schema-id", "current-schema-id": 7}
      409 | {"type": "assert-last-assigned-partition-id", "last-assigned-partition-id": 7}
      409 | {"type": "assert-default-spec-id", "default-spec-id": 7}
      409 | {"type": "assert-default-sort-order-id", "default-sort-order-id": 7}
      400 | {"type": "assert-view-uuid", "uuid": "00000000-0000-0000-0000-000000000000"}
      400 | {"type": "assert-unknown"}
      400 | {"type": "assert-table-uuid"}
      200 | {"type": "assert-ref-snapshot-id", "ref": "main", "snapshot-id": 7}
      200 | {"type": "assert-last-assigned-field-id", "last-assigned-field-id": 2}, {"type": "assert-default-spec-id", "default-spec-id": 0}
      """)
  void checksEveryRequirementButTheSnapshotId(int expectedStatus, String requirements) {
    String append = prepareRequest(beginAppend(writeFile(1, "a")));

    for (String request : List.of("{\"updates\": []}", append)) {
      assertResponse(sendRequest(addRequirements(request, requirements)), expectedStatus, "");
    }
    assertThat(readIds()).hasSize(expectedStatus == 200 ? 1 : 0);
  }

  @Test
  void acknowledgesARepeatedRequestWhoseRequirementHasBecomeFalse() {
    String requirement =
        "{\"type\": \"assert-last-assigned-field-id\", \"last-assigned-field-id\": 2}";
    String request = addRequirements(prepareRequest(beginAppend(writeFile(1, "a"))), requirement);
    DataFile refusedFile = writeFile(2, "a");
    assertResponse(sendRequest(request), 200, "");
    table.alterTable(SchemaChange.addColumn("note", PrimitiveType.STRING));

    assertResponse(sendRequest(request), 200, "");
    assertResponse(
        sendRequest(addRequirements(prepareRequest(beginAppend(refusedFile)), requirement)),
        409,
        "CommitFailedException");
    assertResponse(sendAppend(beginAppend(refusedFile)), 200, "");
    assertThat(readIds()).containsExactly(1, 2);
  }

  private static String addRequirements(String request, String requirements) {
    return "{\"requirements\": [" + requirements + "], " + request.substring(1);
  }

  @Test
  void deletesTheChecksumFileOfACommittedUpload() throws IOException {
    DataFile committed = writeFile(1, "a");
    Path committedChecksum = writeChecksumFile(committed);
    Path uncommittedChecksum = writeChecksumFile(writeFile(2, "a"));
    beginAppend(committed).commit();
    cleanUpAtAge(ONE_HOUR);

    assertThat(committedChecksum).doesNotExist();
    assertThat(uncommittedChecksum).exists();
  }

  @Test
  void refusesAFileThatDiffersFromItsManifest() {
    String request = prepareRequest(beginAppend(writeFileAt(getFixedLocation(), 1, "a")));
    DataFile replacement = writeFileAt(getFixedLocation(), 2, "a", "a");

    assertResponse(sendRequest(request), 400, "its manifest states");
    beginAppend(replacement).commit();
    assertThat(readIds()).containsExactly(2, 2);
  }

  @Test
  void acceptsARerunWithTheFileNameOfAnExpiredUpload() throws IOException {
    var unused = writeFileAt(view.locationProvider().newDataLocation(FILE_NAME), 1, "a");
    cleanUpAtAge(Duration.ofDays(8));
    view = loadView(server, Map.of());

    DataFile rerun = writeFileAt(view.locationProvider().newDataLocation(FILE_NAME), 1, "a");
    assertResponse(sendEpoch(0, rerun), 200, "");
    assertThat(readIds()).containsExactly(1);
  }

  @Test
  void acceptsRepeatedFilesUnderAReleasedLease() {
    DataFile file = writeFile(1, "a");
    assertResponse(sendAppend(beginAppend(file)), 200, "");
    String repeated = prepareRequest(beginAppend(file));
    String extended = prepareRequest(beginAppend(file, writeFile(2, "a")));
    String deleted = prepareRequest(beginAppend(file));
    releaseStagingLeases();

    assertResponse(sendRequest(repeated), 200, "");
    assertResponse(sendRequest(extended), 400, "is not open");
    table.runCleanup(CleanupOptions.DEFAULT.withFullSweep(true));
    assertResponse(sendRequest(deleted), 400, "with the same files");
    view = loadView(server, Map.of());
    assertResponse(sendAppend(beginAppend(file)), 200, "");
    assertThat(readIds()).containsExactly(1);
  }

  @Test
  void deletesEveryManifestListOfATransaction() throws IOException {
    Transaction transaction = view.newTransaction();
    transaction.newFastAppend().appendFile(writeFile(1, "a")).commit();
    transaction.newFastAppend().appendFile(writeFile(2, "a")).commit();
    transaction.commitTransaction();
    cleanUpAtAge(ONE_HOUR);

    assertThat(listStagedObjects()).isEmpty();
    assertThat(readIds()).containsExactly(1, 2);
  }

  @Test
  void reportsOneBatchForEachAppend() {
    nameBatch(beginAppend(writeFile(1, "a"), writeFile(2, "b")), 7).commit();
    assertThat(getLastCommit().members())
        .containsExactly(new HistoryEntry.Member(BatchId.of("loader", 7), "append", "", 2));

    beginAppend(writeFile(3, "a"), writeFile(4, "b")).commit();
    assertThat(getLastCommit().members())
        .extracting(HistoryEntry.Member::appendedRowCount)
        .containsExactly(2L);
  }

  @Test
  void refusesAnEpochBeforeTheLastOne() {
    String first = prepareRequest(nameEpoch(0, writeFile(0, "a")));
    assertResponse(sendRequest(first), 200, "");
    String replay = prepareRequest(nameEpoch(0, writeFile(0, "a")));
    assertResponse(sendRequest(replay), 200, "");
    assertResponse(sendEpoch(1, writeFile(1, "a")), 200, "");

    assertResponse(sendEpoch(0, writeFile(9, "a")), 400, "rewound");
    assertResponse(sendRequest(first), 200, "");
    assertResponse(sendRequest(replay), 200, "");
    assertResponse(sendEpoch(1, writeFile(1, "a")), 200, "");
    assertThat(readIds()).containsExactly(0, 1);
  }

  @Test
  void refusesTheReplayOfAnUndoneEpoch() {
    assertResponse(sendEpoch(0, writeFile(0, "a")), 200, "");
    long firstVersion = table.getSnapshot().getVersion();
    assertResponse(sendEpoch(1, writeFile(1, "a")), 200, "");
    long secondVersion = table.getSnapshot().getVersion();
    table.restoreVersion(firstVersion);

    assertResponse(sendEpoch(1, writeFile(1, "a")), 400, "restore");
    table.restoreVersion(secondVersion);
    assertResponse(sendEpoch(1, writeFile(1, "a")), 200, "");
    assertThat(readIds()).containsExactly(0, 1);
  }

  @Test
  void continuesAStreamOfTablelogsSink() {
    commitSinkBatch("events", 0, "query");
    commitSinkBatch("events", 1, "query");
    commitSinkBatch("unrelated", 2, "other-query");

    assertResponse(sendEpoch(0, writeFile(0, "a")), 400, "rewound");
    assertResponse(sendEpoch(1, writeFile(1, "a")), 200, "");
    assertResponse(sendEpoch(2, writeFile(2, "a")), 200, "");
    assertThat(readIds()).containsExactly(2);
  }

  @Test
  void refusesAnotherFirstEpochAfterAPromotion(@TempDir Path replica) throws IOException {
    assertResponse(sendEpoch(0, writeFile(0, "a")), 200, "");
    promoteReplica(replica);

    assertResponse(sendEpoch(0, writeFile(0, "a"), writeFile(1, "a")), 400, "rewound");
    assertResponse(sendEpoch(0, writeFile(0, "a")), 200, "");
    assertThat(readIds()).containsExactly(0);
  }

  @Test
  void acceptsARunningStreamInATableCreatedAfterAPromotion(@TempDir Path replica)
      throws IOException {
    promoteReplica(replica);
    catalog.dropTable(TABLE);
    table = catalog.createTable(TABLE, DEFINITION);
    view = loadView(server, Map.of());

    assertResponse(sendEpoch(5, writeFile(5, "a")), 200, "");
    assertThat(readIds()).containsExactly(5);
  }

  private void promoteReplica(Path replica) throws IOException {
    Catalog target = closeLater(Catalog.openWarehouse(replica.toString()));
    try (Backup backup = Backup.openBackup(catalog, TABLE, target)) {
      backup.copyChanges();
    }
    ReplicaPromotion.findReplica(target, TABLE).promoteWithoutFence();
    warehouse = replica;
    catalog = target;
    server = startServer(configureServer());
    view = loadView(server, Map.of());
  }

  /** Commits a micro-batch without rows, as Tablelog's Spark sink identifies it. */
  private void commitSinkBatch(String writerId, int epoch, String queryId) {
    try (Append append = table.beginAppend()) {
      append.setOperation("streaming append");
      append.commitBatch(BatchId.of(writerId, epoch).withSourceId(queryId + "/1/0a1b2c3d"));
    }
  }

  /** Writes what Hadoop's local file system keeps beside {@code file}, aged one hour. */
  private static Path writeChecksumFile(DataFile file) throws IOException {
    Path path = Path.of(file.location());
    return Files.setLastModifiedTime(
        Files.writeString(path.resolveSibling("." + path.getFileName() + ".crc"), "crc"),
        FileTime.from(Instant.now().minus(ONE_HOUR)));
  }

  private String getFixedLocation() {
    return view.location() + "/" + FILE_NAME;
  }

  private HistoryEntry getLastCommit() {
    return Iterables.getLast(table.readHistory(0, table.getSnapshot().getVersion()));
  }

  private AppendFiles nameEpoch(int epoch, DataFile... files) {
    return beginAppend(files)
        .set("spark.sql.streaming.queryId", "query")
        .set("spark.sql.streaming.epochId", Integer.toString(epoch));
  }

  private HttpResponse<String> sendEpoch(int epoch, DataFile... files) {
    return sendAppend(nameEpoch(epoch, files));
  }

  private HttpResponse<String> sendAppend(AppendFiles append) {
    return sendRequest(prepareRequest(append));
  }

  private void releaseStagingLeases() {
    table.getLeases().stream()
        .filter(lease -> lease.owner().equals(StagedObject.LEASE_OWNER))
        .forEach(lease -> table.releaseLease(lease.id()));
  }
}
