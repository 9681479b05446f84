package io.tablelog.core.engine;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.LocalObjectStore;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rebuilds a table from its log in a JVM whose heap is half of the log's size. */
@Tag("slow")
final class BoundedRecoveryTest {
  private static final int BATCH_COUNT = 1000;
  private static final int FILES_PER_BATCH = 500;
  private static final String NAME_SUFFIX = "x".repeat(180) + ".parquet";
  private static final String HEAP_OPTION = "-Xmx48m";

  @TempDir Path directory;

  @Test
  void rebuildsATableThatExceedsTheHeap() throws Exception {
    Path warehouse = Files.createDirectory(directory.resolve("warehouse"));
    Path spillDirectory = Files.createDirectory(directory.resolve("tmp"));
    try (ObjectStore store = new LocalObjectStore(warehouse)) {
      TestTable table = new TestTable(store);
      Futures.mapConcurrently(
              IntStream.range(0, BATCH_COUNT).boxed().toList(),
              4,
              batch ->
                  table.engine.submitCommit(
                      table.createAppend("stream", batch, createFiles(table, batch)).build()))
          .join();
      table.engine.writeCheckpoint().join();
      TableState before = table.engine.confirmHead().join();
      assertThat(before.getHeader().getFileCount()).isEqualTo(BATCH_COUNT * FILES_PER_BATCH);
      String manifestKey = before.getHeader().getCheckpoint().getManifest().getKey();
      // Cleanup has deleted the older checkpoints, and one part of the newest is damaged.
      store
          .deleteObjects(
              IntStream.rangeClosed(1, (int) before.getSequence())
                  .mapToObj(sequence -> table.engine.getLog().readFile(sequence).join())
                  .map(file -> file.body().getCheckpoint().getManifest().getKey())
                  .filter(key -> !key.isEmpty() && !key.equals(manifestKey))
                  .distinct()
                  .map(key -> TestTable.NAME + "/" + key)
                  .toList())
          .join();
      String partKey = before.base().manifest().getFiles().getParts(0).getKey();
      store.putObject(TestTable.NAME + "/" + partKey, new byte[3]).join();

      assertThat(runSmallProcess(warehouse, directory.resolve("absent")))
          .contains("cannot use a temporary file")
          .doesNotContain("OutOfMemoryError");
      assertThat(runSmallProcess(warehouse, spillDirectory))
          .contains("digest=" + before.getHeader().getFileDigest() + " published=true");
      assertThat(spillDirectory).isEmptyDirectory();

      TableEngine reader = table.startEngine("");
      CheckpointManifest repaired = reader.confirmHead().join().base().manifest();
      assertThat(repaired.getSequence()).isGreaterThan(before.getSequence());
      assertThat(repaired.getObsoleteKeysList()).allMatch(key -> key.startsWith("metadata/"));
      assertThat(computeDigest(reader)).isEqualTo(before.getHeader().getFileDigest());
      assertThat(reader.confirmHead().join().hasCurrentBase()).isTrue();
    }
  }

  /** Reads all files and a batch of the warehouse in {@code arguments[0]}, and then repairs it. */
  public static void main(String[] arguments) {
    try (ObjectStore store = new LocalObjectStore(Path.of(arguments[0]))) {
      EngineSettings settings = EngineSettings.createDefault().withCacheByteCount(8 << 20);
      TableEngine engine =
          new EnginePool(store, SystemScheduler.getInstance(), settings, 64 << 10)
              .getEngine(TestTable.NAME);
      long digest = computeDigest(engine);
      BatchKey.Builder batch =
          BatchKey.newBuilder().setIncarnation(1).setWriterId("stream").setBatchNumber(7);
      checkState(
          engine.readSnapshot(ReadRequest.newBuilder().setBatch(batch).build()).join().hasBatch(),
          "batchNumber=7 is missing");
      System.out.println("digest=" + digest + " published=" + engine.writeCheckpoint().join());
    }
  }

  private String runSmallProcess(Path warehouse, Path temporaryDirectory)
      throws IOException, InterruptedException {
    Path output = directory.resolve("output");
    new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            HEAP_OPTION,
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:ActiveProcessorCount=2",
            "-Djava.io.tmpdir=" + temporaryDirectory,
            "-DZstdTempFolder=" + directory,
            "-cp",
            System.getProperty("java.class.path"),
            BoundedRecoveryTest.class.getName(),
            warehouse.toString())
        .redirectErrorStream(true)
        .redirectOutput(output.toFile())
        .start()
        .waitFor();
    return Files.readString(output);
  }

  private static List<DataFile> createFiles(TestTable table, int batch) {
    return table.createFiles(batch % 97, FILES_PER_BATCH).stream()
        .map(file -> file.toBuilder().setPath(file.getPath().replace(".parquet", NAME_SUFFIX)))
        .map(DataFile.Builder::build)
        .toList();
  }

  private static long computeDigest(TableEngine engine) {
    ReadRequest.Builder request =
        ReadRequest.newBuilder()
            .setVersion(engine.confirmHead().join().getVersion())
            .setPredicate(TestTable.bindPredicate(Predicates.alwaysTrue()));
    long digest = 0;
    ByteString token = ByteString.EMPTY;
    do {
      ReadResponse page = engine.readSnapshot(request.setResumeToken(token).build()).join();
      digest += FileList.fromBytes(page.getFiles()).getDigest();
      token = page.getResumeToken();
    } while (!token.isEmpty());
    return digest;
  }
}
