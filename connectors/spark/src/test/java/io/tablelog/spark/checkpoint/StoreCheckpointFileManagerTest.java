package io.tablelog.spark.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.InstantSource;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.execution.streaming.checkpointing.CheckpointFileManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each manager stands for one driver. Spark's manager writes to a local directory. */
class StoreCheckpointFileManagerTest {
  private final ObjectStore memory = new MemoryObjectStore(InstantSource.system());
  private BiFunction<String, byte[], CompletableFuture<CreateResult>> create =
      memory::createIfAbsent;

  private long clockNanos;

  @TempDir java.nio.file.Path directory;

  @Test
  void refusesAnEntryThatAnotherDriverWrote() throws IOException {
    CheckpointFileManager running = startDriver();
    writeEntry(running, 0);

    assertFenced(startDriver(), 0);
    writeEntry(running, 1);
  }

  @Test
  void fencesAPausedDriverWhoseNextEntryWasPurged() throws IOException {
    CheckpointFileManager paused = startDriver();
    writeEntry(paused, 0);
    CheckpointFileManager successor = startDriver();
    writeAndPurge(successor, 1);

    assertFenced(paused, 1);
    writeEntry(successor, 3);
  }

  @Test
  void fencesADriverThatWasPausedBeforeItsFirstEntry() throws IOException {
    CheckpointFileManager running = startDriver();
    writeAndPurge(running, 0);

    assertFenced(startDriver(), 0);
    writeEntry(running, 2);
  }

  @Test
  void fencesADriverWhoseCheckpointWasReplaced() throws IOException {
    CheckpointFileManager paused = startDriver();
    writeEntry(paused, 0);
    memory
        .deleteObjects(
            memory.listObjects("", "").join().objects().stream()
                .map(object -> object.key())
                .toList())
        .join();
    writeEntry(startDriver(), 0);

    assertFenced(paused, 1);
  }

  @Test
  void checksTheEpochBeforeTheEntryAfterALongPause() {
    DriverFence paused =
        new DriverFence(new CheckpointBucket(memory), getOffsetLog(), () -> clockNanos);
    assertThat(paused.confirmEntry(0)).isTrue();
    assertThat(
            new DriverFence(new CheckpointBucket(memory), getOffsetLog(), () -> 0).confirmEntry(1))
        .isTrue();

    clockNanos = Duration.ofMinutes(1).toNanos();
    assertThat(paused.mayCreateEntry()).isFalse();
  }

  @Test
  void findsTheEntryOfASuccessorAfterALongPause() throws IOException {
    CheckpointFileManager paused = startDriver();
    writeEntry(paused, 0);
    writeEntry(startDriver(), 1);

    clockNanos = Duration.ofMinutes(1).toNanos();
    assertThat(paused.exists(new Path(getOffsetLog(), "1"))).isTrue();
  }

  @Test
  void findsTheCommitEntryOfASuccessorWithoutDelay() throws IOException {
    Path commitLog = new Path(directory.resolve("commits").toString());
    CheckpointFileManager paused = createManager(commitLog);
    paused.createAtomic(new Path(commitLog, "0"), false).close();
    createManager(commitLog).createAtomic(new Path(commitLog, "1"), false).close();

    assertThat(paused.exists(new Path(commitLog, "1"))).isTrue();
  }

  @Test
  void recognizesItsOwnWriteAfterALostResponse() throws IOException {
    create =
        (key, content) ->
            memory
                .createIfAbsent(key, content)
                .thenApply(
                    result -> result == CreateResult.CREATED ? CreateResult.UNKNOWN : result);
    CheckpointFileManager driver = startDriver();
    writeEntry(driver, 0);
    writeEntry(driver, 1);

    assertFenced(startDriver(), 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delegatesOnAStoreWithoutCreateIfAbsent(boolean ignoresCondition) throws IOException {
    create =
        (key, content) ->
            ignoresCondition
                ? memory.putObject(key, content).thenApply(unused -> CreateResult.CREATED)
                : failedFuture(new StorageException("501 NotImplemented", false));
    CheckpointFileManager driver = startDriver();
    writeEntry(driver, 0);
    writeEntry(driver, 1);

    assertThat(directory.resolve("offsets/1")).isRegularFile();
    assertFenced(driver, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"HTTP 403 AccessDenied", "HTTP 400 ExpiredToken"})
  void keepsFencingAfterADeniedFirstRequest(String reason) throws IOException {
    CheckpointFileManager paused = startDriver();
    create = (key, content) -> failedFuture(new StorageException(reason, false));
    assertThatThrownBy(() -> writeEntry(paused, 0)).hasMessageContaining(reason);
    create = memory::createIfAbsent;
    writeEntry(paused, 0);
    writeAndPurge(startDriver(), 1);

    assertFenced(paused, 1);
  }

  @Test
  void replacesAFileWithoutARename() throws IOException {
    Path file = new Path(directory.toString(), "state/0/0/1.delta");
    CheckpointFileManager manager = createManager(file.getParent());
    for (int attempt = 1; attempt <= 2; attempt++) {
      try (OutputStream output = manager.createAtomic(file, true)) {
        output.write(attempt);
      }
    }

    try (var input = manager.open(file)) {
      assertThat(input.readAllBytes()).containsExactly(2);
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void replacesALargeFileWithoutARename() throws Exception {
    Path file = new Path(directory.toString(), "state/0/0/1.zip");
    for (int byteCount : new int[] {1, BufferedFileStream.MAX_BUFFERED_BYTE_COUNT + 1}) {
      try (OutputStream output = createManager(file.getParent()).createAtomic(file, true)) {
        output.write(new byte[byteCount]);
      }
    }

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void listsADirectoryThatWasCreatedBeforeDelegation() throws IOException {
    create = (key, content) -> failedFuture(new StorageException("501 NotImplemented", false));
    CheckpointFileManager driver = startDriver();
    driver.mkdirs(getOffsetLog());
    driver.createAtomic(new Path(directory.toString(), "metadata"), false).close();

    assertThat(driver.list(getOffsetLog())).isEmpty();
  }

  @Test
  void delegatesSettingsThatOnlyHadoopImplements() {
    Configuration configuration = new Configuration(false);
    configuration.set("fs.s3a.aws.credentials.provider", "com.example.VaultProvider");

    assertThat(S3aAccess.findAccess(new Path("s3a://bucket/checkpoint"), configuration)).isEmpty();
  }

  private CheckpointFileManager startDriver() {
    return createManager(getOffsetLog());
  }

  private CheckpointFileManager createManager(Path root) {
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("createIfAbsent")
                    ? create.apply((String) arguments[0], (byte[]) arguments[1])
                    : method.invoke(memory, arguments));
    CheckpointFileManager local = CheckpointFileManager.create(root, new Configuration());
    return new StoreCheckpointFileManager(
        root, new CheckpointBucket(store), () -> local, () -> clockNanos);
  }

  private Path getOffsetLog() {
    return new Path(directory.resolve("offsets").toString());
  }

  /** Writes the entry of {@code batchId} and its successor, and deletes the former. */
  private void writeAndPurge(CheckpointFileManager driver, int batchId) throws IOException {
    writeEntry(driver, batchId);
    writeEntry(driver, batchId + 1);
    driver.delete(new Path(getOffsetLog(), Integer.toString(batchId)));
  }

  private void writeEntry(CheckpointFileManager driver, int batchId) throws IOException {
    try (OutputStream output =
        driver.createAtomic(new Path(getOffsetLog(), Integer.toString(batchId)), false)) {
      output.write(UUID.randomUUID().toString().getBytes(UTF_8));
    }
  }

  private void assertFenced(CheckpointFileManager driver, int batchId) {
    assertThatThrownBy(() -> writeEntry(driver, batchId))
        .isInstanceOf(FileAlreadyExistsException.class);
  }
}
