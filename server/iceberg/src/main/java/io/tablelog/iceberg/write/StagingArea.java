package io.tablelog.iceberg.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.core.format.Lease;
import io.tablelog.core.state.StagedObject;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.metadata.WriteOnlyView;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectKeys;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.util.JsonUtil;

/**
 * The staged objects of {@code principal} as of {@code head}. Only its own leases and closed ones
 * are read. The reads block, and each refusal is an {@link IllegalArgumentException}.
 */
record StagingArea(ObjectStore store, TableState head, String principal) {
  static final int MAX_FILE_COUNT = 2000;

  private static final int MAX_MANIFEST_BYTE_COUNT = 16 << 20;

  /** The store hedges a read later the more bytes it asks for. */
  private static final int FIRST_READ_BYTE_COUNT = 128 << 10;

  private static final int STATUS_DELETED = 2;

  /** A manifest, or a manifest list, which has no {@code partitionFields}. */
  private record AvroFile(List<GenericRecord> records, JsonNode partitionFields) {}

  /** Returns the object at {@code location}, in the table whose root is {@code store}. */
  static StagedObject parseLocation(ObjectStore store, String location) {
    String root = store.getLocation("");
    Optional<StagedObject> object =
        location.startsWith(root)
            ? StagedObject.parseKey(location.substring(root.length()))
            : Optional.empty();
    checkArgument(object.isPresent(), "%s is outside the table's location", location);
    try {
      ObjectKeys.validateKey(object.get().key());
    } catch (StorageException invalid) {
      throw new IllegalArgumentException(location + " is not a normalized location", invalid);
    }
    return object.get();
  }

  boolean hasOpenLease(StagedObject object) {
    Lease lease = head.getLeases().get(object.leaseId());
    return lease != null
        && object.incarnation() == head.getHeader().getIncarnation()
        && StagingLeases.belongsTo(lease, principal);
  }

  /** Throws unless {@code object} lies under an open lease of the principal. */
  void checkLease(StagedObject object) {
    checkReadable(object);
    checkArgument(
        hasOpenLease(object),
        "leaseId=%s of %s is not open, and that file has not been appended; load the table again, and write it again",
        object.leaseId(),
        store.getLocation(object.key()));
  }

  /** A manifest under a closed lease may still repeat files that have been appended. */
  void checkReadable(StagedObject object) {
    Lease lease = head.getLeases().get(object.leaseId());
    checkArgument(
        lease == null || StagingLeases.belongsTo(lease, principal),
        "%s is outside the table's location for this principal",
        store.getLocation(object.key()));
  }

  /** Returns the manifests that a snapshot adds to the write-only view. */
  List<StagedObject> listManifests(StagedObject manifestList) {
    List<GenericRecord> manifests = readFile(manifestList).records();
    String viewManifest = store.getLocation(WriteOnlyView.MANIFEST_KEY);
    checkArgument(
        manifests.removeIf(manifest -> getText(manifest, "manifest_path").equals(viewManifest)),
        "This catalog accepts only appends, but the snapshot removes the table's files");
    checkArgument(
        manifests.stream()
            .allMatch(manifest -> getField(manifest, "content").equals(ManifestContent.DATA.id())),
        "This catalog accepts only appends, but the snapshot has delete files");
    return manifests.stream()
        .map(manifest -> parseLocation(store, getText(manifest, "manifest_path")))
        .distinct()
        .toList();
  }

  List<ManifestEntry> listDataFiles(StagedObject manifest) {
    List<ManifestEntry> files = new ArrayList<>();
    AvroFile content = readFile(manifest);
    for (GenericRecord entry : content.records()) {
      checkArgument(
          !getField(entry, "status").equals(STATUS_DELETED),
          "This catalog accepts only appends, but a manifest entry has the status DELETED");
      Object file = getField(entry, "data_file");
      files.add(
          new ManifestEntry(
              parseLocation(store, getText(file, "file_path")),
              getCount(file, "file_size_in_bytes"),
              getCount(file, "record_count"),
              listPartitionColumnIds(file, content.partitionFields())));
    }
    return files;
  }

  private static Set<Integer> listPartitionColumnIds(Object file, JsonNode partitionFields) {
    Set<Integer> columnIds = new HashSet<>();
    if (getField(file, "partition") instanceof GenericRecord partition) {
      for (var field : partition.getSchema().getFields()) {
        if (partition.get(field.pos()) != null) {
          columnIds.add(partitionFields.path(field.pos()).path("source-id").asInt());
        }
      }
    }
    return columnIds;
  }

  static void checkFileCount(int fileCount) {
    checkArgument(
        fileCount <= MAX_FILE_COUNT, "An append may have at most %s files", MAX_FILE_COUNT);
  }

  private AvroFile readFile(StagedObject object) {
    JsonNode partitionFields;
    byte[] bytes = readBytes(object);
    List<GenericRecord> records = new ArrayList<>();
    try (var stream =
        new DataFileStream<GenericRecord>(
            new ByteArrayInputStream(bytes), new GenericDatumReader<>())) {
      partitionFields =
          JsonUtil.mapper()
              .readTree(Objects.requireNonNullElse(stream.getMetaString("partition-spec"), "[]"));
      while (records.size() <= MAX_FILE_COUNT + 1 && stream.hasNext()) {
        records.add(stream.next());
      }
    } catch (IOException | RuntimeException failure) {
      throw new IllegalArgumentException(
          store.getLocation(object.key()) + " is not a valid manifest or manifest list", failure);
    }
    // A manifest list also has the view's manifest.
    checkFileCount(records.size() - 1);
    return new AvroFile(records, partitionFields);
  }

  private byte[] readBytes(StagedObject object) {
    checkReadable(object);
    String location = store.getLocation(object.key());
    try {
      byte[] bytes = Transfers.awaitResult(store.getRange(object.key(), 0, FIRST_READ_BYTE_COUNT));
      if (bytes.length == FIRST_READ_BYTE_COUNT) {
        bytes = Transfers.awaitResult(store.getRange(object.key(), 0, MAX_MANIFEST_BYTE_COUNT + 1));
      }
      checkArgument(
          bytes.length <= MAX_MANIFEST_BYTE_COUNT,
          "%s exceeds %s bytes",
          location,
          MAX_MANIFEST_BYTE_COUNT);
      return bytes;
    } catch (ObjectNotFoundException missing) {
      checkArgument(
          hasOpenLease(object),
          "leaseId=%s is not open, and %s does not exist; an earlier request may have appended its files, so load the table again, and repeat the append with the same files",
          object.leaseId(),
          location);
      throw new MissingObjectException(object.key(), location);
    }
  }

  private static long getCount(Object value, String name) {
    if (getField(value, name) instanceof Long count && count >= 0) {
      return count;
    }
    throw new IllegalArgumentException("A manifest has an invalid " + name);
  }

  private static String getText(Object value, String name) {
    return getField(value, name).toString();
  }

  private static Object getField(Object value, String name) {
    if (value instanceof GenericRecord record
        && record.hasField(name)
        && record.get(name) != null) {
      return record.get(name);
    }
    throw new IllegalArgumentException("A manifest or manifest list lacks the field " + name);
  }
}
