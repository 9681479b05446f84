package io.tablelog.enginebench.worker;

import static io.tablelog.enginebench.workload.TableLayout.COLD_FILES_PER_DAY;
import static io.tablelog.enginebench.workload.TableLayout.ROWS_PER_COLD_FILE;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import io.tablelog.client.Append;
import io.tablelog.client.Table;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Value;
import io.tablelog.enginebench.workload.Deployment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Commits one machine's share of the cold files. Each is described as a compacted file with the
 * statistics of all columns, and with bounds that exclude every key of the jobs. Its object is
 * empty, so a job that reads one fails.
 */
record ColdFileLoader(Deployment deployment, int fileCount, int machineIndex, int machineCount) {
  private static final int FILES_PER_COMMIT = 200 * COLD_FILES_PER_DAY;
  private static final int THREAD_COUNT = 4;
  private static final long FILE_BYTE_COUNT = 128 << 20;
  private static final long KEYS_PER_FILE = 1L << 32;

  /** The limit of the simulator's call {@code empty-objects}. */
  private static final int KEYS_PER_REQUEST = 5000;

  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Loads the files, and returns no task. */
  List<Consumer<Recorder>> loadFiles() {
    Table table = JavaWriters.openCatalog(deployment).loadTable(Deployment.TABLE);
    Executor threads = Executors.newFixedThreadPool(THREAD_COUNT);
    IntStream.iterate(
            machineIndex * FILES_PER_COMMIT,
            start -> start < fileCount,
            start -> start + machineCount * FILES_PER_COMMIT)
        .mapToObj(start -> CompletableFuture.runAsync(() -> commitFiles(table, start), threads))
        .toList()
        .forEach(CompletableFuture::join);
    return List.of();
  }

  private void commitFiles(Table table, int startIndex) {
    try (Append append = table.beginAppend()) {
      List<Field> columns = append.getDefinition().getSchema().getFields();
      List<DataFile> files = new ArrayList<>();
      for (int index = startIndex;
          index < Math.min(fileCount, startIndex + FILES_PER_COMMIT);
          index++) {
        files.add(describeFile(columns, index, append.getFileAllocator().allocatePath()));
      }
      for (List<DataFile> part : Lists.partition(files, KEYS_PER_REQUEST)) {
        createEmptyObjects(URI.create(table.getLocation()), part);
      }
      append.addFiles(files);
      append.commitWithoutBatchId();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } catch (InterruptedException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static DataFile describeFile(List<Field> columns, int fileIndex, String path) {
    SplittableRandom random = new SplittableRandom(fileIndex);
    DataFile.Builder file =
        DataFile.builder()
            .setPath(path)
            .setByteCount(FILE_BYTE_COUNT + random.nextInt(1 << 20))
            .setRowCount(ROWS_PER_COLD_FILE);
    for (Field column : columns) {
      if (column.name().equals("day")) {
        file.addPartitionValue(column.id(), Value.ofLong(-1 - fileIndex / COLD_FILES_PER_DAY));
      } else if (column.name().equals("user_id")) {
        // The files of one day are disjoint, as after clustering.
        long firstKey = (fileIndex % COLD_FILES_PER_DAY) * KEYS_PER_FILE;
        Value lower = createKey(column, firstKey + random.nextInt(1 << 16));
        Value upper = createKey(column, firstKey + KEYS_PER_FILE - 1 - random.nextInt(1 << 16));
        file.addStatistics(new ColumnStatistics(column.id(), 0, 0, lower, upper));
      } else {
        Value lower = createValue(column, random.nextInt(1000, 2000));
        Value upper = createValue(column, random.nextInt(2000, 5000));
        file.addStatistics(new ColumnStatistics(column.id(), 0, 0, lower, upper));
      }
    }
    return file.build();
  }

  /** The jobs' keys are not negative, and their UUIDs start with a hexadecimal digit. */
  private static Value createKey(Field column, long number) {
    return column.type() == PrimitiveType.STRING
        ? Value.ofString("x%035d".formatted(number))
        : Value.ofLong(number - COLD_FILES_PER_DAY * KEYS_PER_FILE);
  }

  private static Value createValue(Field column, int number) {
    if (column.type() == PrimitiveType.STRING) {
      return Value.ofString("label-" + number);
    }
    return column.type() == PrimitiveType.DOUBLE
        ? Value.ofDouble(number / 100.0)
        : Value.ofLong(number);
  }

  private void createEmptyObjects(URI tableLocation, List<DataFile> files)
      throws IOException, InterruptedException {
    String prefix = tableLocation.getPath().substring(1) + "/";
    List<String> keys = Lists.transform(files, file -> prefix + file.getPath());
    byte[] body =
        new ObjectMapper()
            .writeValueAsBytes(Map.of("bucket", tableLocation.getHost(), "keys", keys));
    String[] endpoints = deployment.getVariable("TABLELOG_S3_ENDPOINTS").split(",", -1);
    URI call = URI.create(endpoints[machineIndex % endpoints.length] + "/_admin/empty-objects");
    HttpRequest request =
        HttpRequest.newBuilder(call)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .timeout(REQUEST_TIMEOUT)
            .build();
    HttpResponse<String> response = CLIENT.send(request, HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException(
          "%s has statusCode=%d: %s".formatted(call, response.statusCode(), response.body()));
    }
  }
}
