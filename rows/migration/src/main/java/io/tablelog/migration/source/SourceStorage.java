package io.tablelog.migration.source;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.parquet.store.Transfers.awaitResult;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.deletion.DeletionVectorCodec;
import io.tablelog.parquet.format.FileRanges;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.FileStores.StoredFile;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.StorageException;
import io.tablelog.storage.StoredObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/** Blocking access to objects by their absolute locations. Thread-safe. */
public record SourceStorage(FileStores stores) {
  public StoredFile resolveLocation(String location) {
    return stores.resolveLocation(SourceRoot.normalizeLocation(location));
  }

  public Optional<byte[]> findContent(String location) {
    StoredFile file = resolveLocation(location);
    return awaitResult(file.store().getObject(file.key())).map(StoredObject::bytes);
  }

  public Optional<ObjectInfo> findObject(String location) {
    StoredFile file = resolveLocation(location);
    return awaitResult(file.store().headObject(file.key()));
  }

  /** Returns a value that changes with the object's content, or "" if the object is absent. */
  public String readEtag(String location) {
    StoredFile file = resolveLocation(location);
    return awaitResult(file.store().findEtag(file.key())).orElse("");
  }

  public void putContent(String location, byte[] content) {
    StoredFile file = stores.resolveForWrite(SourceRoot.normalizeLocation(location));
    awaitResult(file.store().putObject(file.key(), content));
  }

  /** Reads a deletion vector, whose blob is the same in Delta and in Iceberg. */
  public RoaringBitmap readVector(String location, long offset, long byteCount) {
    StoredFile file = resolveLocation(location);
    byte[] blob =
        awaitResult(file.store().getRange(file.key(), offset, Math.toIntExact(byteCount)));
    try {
      return DeletionVectorCodec.decodeBlob(ByteBuffer.wrap(blob));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "deletion vector " + location + " is invalid: " + e.getMessage(), e);
    }
  }

  /** Creates an object unless it exists, and returns the text that it has afterwards. */
  public String createIfAbsent(String location, String text) {
    StoredFile file = stores.resolveForWrite(SourceRoot.normalizeLocation(location));
    if (awaitResult(file.store().createIfAbsent(file.key(), text.getBytes(UTF_8)))
        == CreateResult.CREATED) {
      return text;
    }
    return new String(
        findContent(location)
            .orElseThrow(
                () ->
                    new StorageException(
                        "The creation of "
                            + location
                            + " has an unknown outcome; run the command again",
                        true)),
        UTF_8);
  }

  /**
   * Lists the objects directly in {@code directory} whose names follow {@code startAfter}. Each key
   * is a name.
   */
  public List<ObjectInfo> listDirectory(String directory, String startAfter) {
    StoredFile root = resolveLocation(directory);
    String prefix = root.key() + "/";
    List<ObjectInfo> objects = new ArrayList<>();
    awaitResult(
        Listings.visitRange(
            root.store(),
            prefix,
            startAfter.isEmpty() ? "" : prefix + startAfter,
            null,
            objects::addAll));
    return objects.stream()
        .map(
            object ->
                new ObjectInfo(
                    object.key().substring(prefix.length()),
                    object.byteCount(),
                    object.lastModified()))
        .filter(object -> !object.key().contains("/"))
        .toList();
  }

  /** Throws {@link IllegalArgumentException} unless the file exists, and has {@code byteCount}. */
  public void checkSize(String location, long byteCount) {
    ObjectInfo object =
        findObject(location)
            .orElseThrow(
                () -> new IllegalArgumentException("file " + location + " does not exist"));
    checkArgument(
        object.byteCount() == byteCount,
        "file %s has %s bytes, but the source's metadata declares %s",
        location,
        object.byteCount(),
        byteCount);
  }

  public ParquetFooter readFooter(String location, long byteCount) {
    checkSize(location, byteCount);
    StoredFile file = resolveLocation(location);
    return awaitResult(ParquetFooter.readObject(file.store(), file.key(), byteCount));
  }

  public FileRanges openRanges(String location, long byteCount) {
    StoredFile file = resolveLocation(location);
    return FileRanges.ofObject(file.store(), file.key(), byteCount);
  }

  /**
   * Opens the rows at {@code positions} of a Parquet file that is part of the source's metadata.
   */
  public DataFileReader openRows(DataFile file, Schema schema, RoaringBitmap positions) {
    TableReader reader =
        new TableReader(
            TableDefinition.createDefinition(schema),
            resolveLocation(file.getPath()).store(),
            stores);
    return awaitResult(reader.openFile(file, schema.getFields(), positions));
  }
}
