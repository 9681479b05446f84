package io.tablelog.server.iceberg;

import io.tablelog.core.file.Upload;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/**
 * The objects that one export writes. They belong to an upload that no commit consumes, so cleanup
 * deletes them when the lease closes. Thread-safe.
 */
@SuppressWarnings("serial") // Iceberg's interface is serializable, but this instance stays local.
final class ExportFiles implements FileIO {
  private final ObjectStore store;
  private final Upload upload;
  private final Scheduler scheduler;
  private final List<InMemoryOutputFile> createdByIceberg = new ArrayList<>();
  private final List<CompletableFuture<Void>> writes = new ArrayList<>();

  ExportFiles(ObjectStore tableStore, Upload upload, Scheduler scheduler) {
    this.store = tableStore;
    this.upload = upload;
    this.scheduler = scheduler;
  }

  String allocateLocation(String suffix) {
    return store.getLocation(upload.createMetadataKey(scheduler.createUniqueId() + suffix));
  }

  /** Starts a write, which {@link #awaitWrites} completes. */
  synchronized void write(String location, byte[] bytes) {
    writes.add(store.put(getKey(location), bytes));
  }

  /** Also writes the files that Iceberg created through {@link #newOutputFile}. */
  void awaitWrites() {
    List<CompletableFuture<Void>> started;
    synchronized (this) {
      createdByIceberg.forEach(file -> write(file.location(), file.toByteArray()));
      createdByIceberg.clear();
      started = List.copyOf(writes);
      writes.clear();
    }
    Futures.collect(started).join();
  }

  @Override
  public InputFile newInputFile(String location) {
    synchronized (this) {
      for (InMemoryOutputFile file : createdByIceberg) {
        if (file.location().equals(location)) {
          return file.toInputFile();
        }
      }
    }
    String key = getKey(location);
    return new InMemoryInputFile(
        location,
        store.get(key).join().orElseThrow(() -> new ObjectNotFoundException(key)).bytes());
  }

  @Override
  public synchronized OutputFile newOutputFile(String location) {
    InMemoryOutputFile file = new InMemoryOutputFile(location);
    createdByIceberg.add(file);
    return file;
  }

  @Override
  public void deleteFile(String location) {
    throw new UnsupportedOperationException("Only cleanup deletes exported files, not " + location);
  }

  private String getKey(String location) {
    return upload.createMetadataKey(location.substring(location.lastIndexOf('/') + 1));
  }
}
