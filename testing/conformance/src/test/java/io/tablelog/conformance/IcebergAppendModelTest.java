package io.tablelog.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.Type;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.server.TableServer;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares repeated, overlapping and paused appends with a model, beside the other operations. */
@Tag("slow")
class IcebergAppendModelTest extends IcebergAppendFixture {
  private static final int STEP_COUNT = 60;
  private static final int NO_BATCH = -1;

  /** Each file has one row, whose id is the file's index. */
  private record Request(String body, Set<Integer> fileIds, int batchNumber) {}

  private record Paused(Request request, PausedRequest call) {}

  private final List<DataFile> files = new ArrayList<>();
  private final List<Request> requests = new ArrayList<>();
  private final List<Paused> pausedRequests = new ArrayList<>();
  private final Set<Integer> appendedFileIds = new HashSet<>();
  private final Set<Integer> unusableFileIds = new HashSet<>();
  private final Set<Integer> batchNumbers = new HashSet<>();
  private final Set<Request> landedRequests = new HashSet<>();
  private final Set<Request> refusedRequests = new HashSet<>();
  private final Map<Long, Set<Integer>> idsByVersion = new HashMap<>();
  private Set<Integer> expectedIds = new TreeSet<>();
  private Random random;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void matchesModel(long seed) throws IOException {
    random = new Random(seed);
    List<TableServer> servers = List.of(server, startServer(configureServer()));
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(step, chooseElement(servers));
      assertThat(readIds()).as("step %d", step).containsExactlyElementsOf(expectedIds);
      idsByVersion.put(table.getSnapshot().getVersion(), Set.copyOf(expectedIds));
    }
    while (!pausedRequests.isEmpty()) {
      resumeRequest();
    }
    org.apache.iceberg.Table exported =
        openCatalog(server, "/iceberg", Map.of()).loadTable(TableIdentifier.of("default", TABLE));
    assertThat(landedRequests).hasSizeGreaterThan(5);
    assertThat(
            Iterables.transform(
                IcebergGenerics.read(exported).build(), row -> (Integer) row.get(0)))
        .containsExactlyInAnyOrderElementsOf(expectedIds);
    assertThat(table.verifyTable().problems()).isEmpty();
  }

  private void runStep(int step, TableServer target) throws IOException {
    switch (requests.isEmpty() ? 0 : random.nextInt(16)) {
      case 0, 1, 2, 3, 4 -> submitRequest(target, createRequest());
      case 5, 6 -> submitRequest(target, chooseElement(requests));
      case 7 -> {
        Request request = createRequest();
        PausedRequest call = pauseRequest(target, request.body());
        if (call.isPaused()) {
          pausedRequests.add(new Paused(request, call));
        } else {
          applyResponse(request, call.resumeRequest());
        }
      }
      case 8 -> resumeRequest();
      case 9 ->
          engine.createCompactor(table, CompactionOptions.DEFAULT.withRewriteAll(true)).runPass();
      case 10 -> cleanUpAtAge(Duration.ofHours(1));
      case 11 -> {
        cleanUpAtAge(Duration.ofDays(8));
        refusedRequests.addAll(requests);
        for (int id = 0; id < files.size(); id++) {
          unusableFileIds.add(id);
        }
      }
      case 12 ->
          table.alterTable(
              SchemaChange.addColumn("c" + step, Type.parseText("int")),
              SchemaChange.setPartitioning(chooseElement(List.of("", "tag", "bucket(2, id)"))));
      case 13 -> {
        int id = random.nextInt(files.size());
        engine.deleteRows(table, "id = " + id).commitWithoutBatchId();
        expectedIds.remove(id);
      }
      case 14 -> {
        long version = chooseElement(idsByVersion.keySet().stream().sorted().toList());
        table.restoreVersion(version);
        expectedIds = new TreeSet<>(idsByVersion.get(version));
      }
      default -> {
        if (!expectedIds.isEmpty()) {
          List<Object> row = new ArrayList<>(List.of(chooseElement(List.copyOf(expectedIds)), "m"));
          while (row.size() < Engines.getColumns(table).size()) {
            row.add(step);
          }
          engine
              .mergeRows(table, RowSource.ofRows(List.of(row)), List.of("id"))
              .commitWithoutBatchId();
        }
      }
    }
  }

  /** Has one new file, and sometimes an earlier one. */
  private Request createRequest() {
    Set<Integer> fileIds = new TreeSet<>();
    if (!files.isEmpty() && random.nextBoolean()) {
      fileIds.add(random.nextInt(files.size()));
    }
    fileIds.add(files.size());
    files.add(writeFile(files.size(), chooseElement(List.of("a", "b"))));
    AppendFiles append = beginAppend(fileIds.stream().map(files::get).toArray(DataFile[]::new));
    int batchNumber = random.nextInt(3) == 0 ? random.nextInt(4) : NO_BATCH;
    Request request =
        new Request(
            prepareRequest(batchNumber == NO_BATCH ? append : nameBatch(append, batchNumber)),
            fileIds,
            batchNumber);
    requests.add(request);
    return request;
  }

  private void submitRequest(TableServer target, Request request) {
    applyResponse(request, startRequest(target, request.body()).join());
  }

  private void resumeRequest() {
    if (!pausedRequests.isEmpty()) {
      Paused paused = pausedRequests.remove(random.nextInt(pausedRequests.size()));
      applyResponse(paused.request(), paused.call().resumeRequest());
    }
  }

  private void applyResponse(Request request, HttpResponse<String> response) {
    List<Integer> newIds =
        request.fileIds().stream().filter(id -> !appendedFileIds.contains(id)).toList();
    if (landedRequests.contains(request)) {
      assertResponse(response, 200, "");
    } else if (batchNumbers.contains(request.batchNumber())) {
      assertResponse(response, 200, "");
      if (!refusedRequests.contains(request)
          && newIds.stream().noneMatch(unusableFileIds::contains)) {
        unusableFileIds.addAll(newIds);
      }
    } else if (refusedRequests.contains(request)
        || newIds.stream().anyMatch(unusableFileIds::contains)) {
      assertResponse(response, 400, "");
      refusedRequests.add(request);
    } else {
      assertResponse(response, 200, "");
      landedRequests.add(request);
      appendedFileIds.addAll(newIds);
      expectedIds.addAll(newIds);
      if (request.batchNumber() != NO_BATCH) {
        batchNumbers.add(request.batchNumber());
      }
    }
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
