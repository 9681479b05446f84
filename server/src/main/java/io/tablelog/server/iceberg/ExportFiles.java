package io.tablelog.server.iceberg;

import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.UnaryOperator;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** The objects that one export writes. Thread-safe. */
@SuppressWarnings("serial") // Iceberg's interface is serializable, but this instance stays local.
final class ExportFiles implements FileIO {
  private static final int MAX_PENDING_WRITE_COUNT = 64;

  private final Semaphore writePermits = new Semaphore(MAX_PENDING_WRITE_COUNT);
  private final ObjectStore store;
  private final UnaryOperator<String> createKey;
  private final Scheduler scheduler;
  private final List<InMemoryOutputFile> createdByIceberg = new CopyOnWriteArrayList<>();
  private final List<CompletableFuture<Void>> writes = new CopyOnWriteArrayList<>();

  /** {@code createKey} maps a file name to its key. */
  ExportFiles(ObjectStore tableStore, UnaryOperator<String> createKey, Scheduler scheduler) {
    this.store = tableStore;
    this.createKey = createKey;
    this.scheduler = scheduler;
  }

  String allocateLocation(String suffix) {
    return store.getLocation(createKey.apply(scheduler.createUniqueId() + suffix));
  }

  /** Starts a write, which {@link #awaitWrites} completes. Blocks while too many are pending. */
  void writeFile(String location, byte[] bytes) {
    writePermits.acquireUninterruptibly();
    writes.add(
        Futures.callOperation(() -> store.putObject(getKey(location), bytes))
            .whenComplete((result, failure) -> writePermits.release()));
  }

  /** Also writes the files that Iceberg created through {@link #newOutputFile}. */
  void awaitWrites() {
    createdByIceberg.forEach(file -> writeFile(file.location(), file.toByteArray()));
    Futures.collectResults(List.copyOf(writes)).join();
  }

  @Override
  public InputFile newInputFile(String location) {
    for (InMemoryOutputFile file : createdByIceberg) {
      if (file.location().equals(location)) {
        return file.toInputFile();
      }
    }
    String key = getKey(location);
    return new InMemoryInputFile(
        location,
        store.getObject(key).join().orElseThrow(() -> new ObjectNotFoundException(key)).bytes());
  }

  @Override
  public OutputFile newOutputFile(String location) {
    InMemoryOutputFile file = new InMemoryOutputFile(location);
    createdByIceberg.add(file);
    return file;
  }

  @Override
  public void deleteFile(String location) {
    throw new UnsupportedOperationException("Only cleanup deletes exported files, not " + location);
  }

  private String getKey(String location) {
    return createKey.apply(location.substring(location.lastIndexOf('/') + 1));
  }
}
