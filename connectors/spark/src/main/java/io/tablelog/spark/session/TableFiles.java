package io.tablelog.spark.session;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.file.Upload;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import java.io.Serializable;
import java.nio.file.Path;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.apache.spark.util.Utils;

/**
 * An executor's view of a table. Executors use the object store only, never the log or a server.
 *
 * @param location the table's root
 */
public record TableFiles(StorageAccess storage, String location, TableDefinition definition)
    implements Serializable {
  private static final long MIN_WRITER_BYTE_COUNT = 32 << 20;

  /** Returns the options of a writer in this executor, whose tasks share a quarter of its heap. */
  public static WriterOptions getWriterOptions() {
    SparkConf configuration = SparkEnv.get().conf();
    int taskCount =
        configuration.getInt("spark.executor.cores", Runtime.getRuntime().availableProcessors());
    long memoryByteCount =
        Math.max(MIN_WRITER_BYTE_COUNT, Runtime.getRuntime().maxMemory() / 4 / taskCount);
    // Spark's directory is private to this process. Only in its parent does the next process find
    // the files that a kill leaves.
    Path localDirectory = Path.of(Utils.getLocalDir(configuration)).toAbsolutePath();
    return WriterOptions.DEFAULT
        .withTemporaryDirectory(requireNonNull(localDirectory.getParent()))
        .withMemoryByteCount(Math.min(WriterOptions.DEFAULT.memoryByteCount(), memoryByteCount));
  }

  /** Returns the store whose root is the table's. */
  public ObjectStore getObjectStore() {
    FileStores.StoredFile root = storage.getStores().resolveLocation(location);
    return new PrefixedObjectStore(root.store(), root.key());
  }

  public TableReader createReader() {
    return new TableReader(definition, getObjectStore(), storage.getStores());
  }

  /** Returns the absolute path or URI of a data file, given its path in the log. */
  public String getLocation(String path) {
    return Upload.parseKey(path).isPresent() ? location + "/" + path : path;
  }
}
