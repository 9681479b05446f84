package io.tablelog.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.iceberg.export.ReaderProfile;
import io.tablelog.iceberg.plan.PlannedTable;
import io.tablelog.iceberg.plan.RequestBodies;
import io.tablelog.iceberg.plan.ScanPlanner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.BaseTable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader that declares server planning causes no manifest, and only its plans' delete files. */
final class PlanOnlyLoadTest extends CatalogFixture {
  private static final ReaderProfile JAVA_READER =
      new ReaderProfile("Apache Iceberg 1.12.0", true, false, false);

  private final ScanPlanner format2 = server.createPlanner(2);
  private final ScanPlanner format3 = server.createPlanner(3);

  @BeforeEach
  void createTableWithVectors() {
    table = client.createTable(TABLE, DEFINITION);
    appendFiles(0, 10, 2);
    deleteOneRowOfEachFile(Predicates.alwaysTrue());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void returnsEachCommitAndWritesNothing(int icebergFormat) {
    for (int step = 0; step < 3; step++) {
      long version = appendFiles(0, 1, 1);
      BaseTable loaded = loadTable(TABLE, icebergFormat);

      assertThat(loaded.currentSnapshot().snapshotId()).isEqualTo(version);
      assertThat(loaded.currentSnapshot().summary())
          .containsEntry("total-records", Integer.toString(2_100 + 100 * step));
      advanceClock(Duration.ofMinutes(2));
      server.updateExports();
    }

    assertThat(loadTable(TABLE + ":v2", icebergFormat).currentSnapshot().snapshotId()).isEqualTo(2);
    assertThat(writtenKeys).isEmpty();
    assertThat(listKeys("export/")).isEmpty();
    assertThat(listExportLeases()).hasSize(1);
  }

  @Test
  void failsAReaderOfManifests() {
    BaseTable loaded = loadTable(TABLE, 2);

    assertThatThrownBy(() -> planFiles(loaded.newScan()))
        .isInstanceOf(NoSuchElementException.class);
    assertThat(loaded.uuid()).isEqualTo(loadTable(server).uuid());
  }

  @Test
  void protectsALoadedVersionAndItsDeleteObjectsForAnHour() {
    loadTable(TABLE, 2);
    advanceClock(Duration.ofMinutes(9));
    long version = loadTable(TABLE, 2).currentSnapshot().snapshotId();
    String deleteKey =
        getKey(planDay(format2, JAVA_READER, version, 0).at("/delete-files/0/file-path").asText());
    removeFiles(Predicates.alwaysTrue());

    advanceClock(Duration.ofHours(1));
    assertThat(table.runCleanup(CLEANUP).oldestRetainedVersion()).isLessThanOrEqualTo(version);
    assertThat(store.headObject(deleteKey).join()).isPresent();

    advanceClock(Duration.ofMinutes(2));
    assertThat(table.runCleanup(CLEANUP).oldestRetainedVersion()).isGreaterThan(version);
    assertThat(store.headObject(deleteKey).join()).isEmpty();
  }

  @Test
  void refersToTheTablesOwnObjectForAVectorOfOnePart() {
    JsonNode plan = planDay(format3, JAVA_READER, 3, 4);

    assertThat(plan.get("delete-files")).hasSize(2);
    for (JsonNode entry : plan.get("delete-files")) {
      String location = entry.get("file-path").asText();
      assertThat(
              readBlob(
                  location,
                  entry.get("content-offset").asLong(),
                  entry.get("content-size-in-bytes").asLong()))
          .isEqualTo(readExpectedPositions().get(entry.get("referenced-data-file").asText()));
      assertThat(store.headObject(getKey(location)).join().orElseThrow().byteCount())
          .isEqualTo(entry.get("file-size-in-bytes").asLong());
    }
    assertThat(writtenKeys).isEmpty();
  }

  @Test
  void writesOneObjectForThePlansFilesAndReusesIt() {
    planDay(format2, JAVA_READER, 3, 4);
    long version = appendFiles(4, 5, 1);
    JsonNode plan = planDay(format2, JAVA_READER, version, 4);

    assertThat(plan.get("file-scan-tasks")).hasSize(3);
    assertThat(writtenKeys).hasSize(1);
  }

  @Test
  void givesAnotherLibraryAnObjectForEachFile() {
    ReaderProfile pyiceberg = new ReaderProfile("PyIceberg 0.11.1", true, true, false);

    planDay(format3, pyiceberg, 3, 4);

    assertThat(writtenKeys).hasSize(2).allMatch(key -> key.contains("export/deletes/"));
  }

  @Test
  void keepsTwoVectorsOfOneFileInSeparateObjects() {
    loadTable(TABLE, 2);
    deleteOneRowOfEachFile(Predicates.alwaysTrue());
    loadTable(TABLE, 2);
    List<CompletableFuture<byte[]>> plans = new ArrayList<>();
    for (int day = 0; day < 10; day++) {
      for (long version : List.of(3L, 4L)) {
        plans.add(startPlan(format2, JAVA_READER, version, day, RequestContext.NONE));
      }
    }

    List<String> pairs = new ArrayList<>();
    for (CompletableFuture<byte[]> plan : plans) {
      RequestBodies.parseObject(plan.join())
          .get("delete-files")
          .forEach(
              entry ->
                  pairs.add(
                      entry.get("file-path").asText()
                          + entry.get("referenced-data-file").asText()));
    }
    assertThat(pairs).hasSize(40).doesNotHaveDuplicates();
  }

  @Test
  void sharesTheResponseOfEqualPlansButNotACancellation() {
    CompletableFuture<Void> writes = new CompletableFuture<>();
    writeGate = key -> writes;
    AtomicBoolean isCancelled = new AtomicBoolean();
    RequestContext cancellable =
        new RequestContext() {
          @Override
          public boolean isCancelled() {
            return isCancelled.get();
          }
        };
    loadTable(TABLE, 2);
    CompletableFuture<byte[]> cancelled = startPlan(format2, JAVA_READER, 3, 0, cancellable);
    CompletableFuture<byte[]> follower = startPlan(format2, JAVA_READER, 3, 0, RequestContext.NONE);
    CompletableFuture<byte[]> first = startPlan(format2, JAVA_READER, 3, 1, RequestContext.NONE);
    CompletableFuture<byte[]> second = startPlan(format2, JAVA_READER, 3, 1, RequestContext.NONE);
    isCancelled.set(true);
    writes.complete(null);

    assertThatThrownBy(cancelled::join).hasCauseInstanceOf(ServiceException.class);
    assertThat(RequestBodies.parseObject(follower.join()).get("file-scan-tasks")).hasSize(2);
    assertThat(second.join()).isSameAs(first.join()).isNotEqualTo(follower.join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasureDeletesThePlanObjectsOfAnErasedVersion(boolean opensLeaseAfterRemoval) {
    if (!opensLeaseAfterRemoval) {
      loadTable(TABLE, 2);
    }
    removeFiles(Predicates.equal("day", 0L));
    String erasedKey =
        getKey(planDay(format2, JAVA_READER, 3, 0).at("/delete-files/0/file-path").asText());
    planDay(format2, JAVA_READER, 3, 1);

    table.runCleanup(CLEANUP.withErasesNow(true));

    assertThat(store.headObject(erasedKey).join()).isEmpty();
    long version = loadTable(TABLE, 2).currentSnapshot().snapshotId();
    String liveKey =
        getKey(planDay(format2, JAVA_READER, version, 1).at("/delete-files/0/file-path").asText());
    assertThat(store.headObject(liveKey).join()).isPresent();
  }

  @CanIgnoreReturnValue
  private BaseTable loadTable(String name, int icebergFormat) {
    return startLoad(server, name, icebergFormat, JAVA_READER, Duration.ZERO).join();
  }

  @CanIgnoreReturnValue
  private JsonNode planDay(ScanPlanner planner, ReaderProfile reader, long version, long day) {
    return RequestBodies.parseObject(
        startPlan(planner, reader, version, day, RequestContext.NONE).join());
  }

  private CompletableFuture<byte[]> startPlan(
      ScanPlanner planner, ReaderProfile reader, long version, long day, RequestContext context) {
    String request =
        """
        {"snapshot-id": %d, "use-snapshot-schema": true,
         "filter": {"type": "eq", "term": "day", "value": %d}}"""
            .formatted(version, day);
    return planner.planScan(
        new PlannedTable(serverEngines.getEngine(TABLE), TABLE, 0),
        request.getBytes(UTF_8),
        reader,
        context);
  }
}
