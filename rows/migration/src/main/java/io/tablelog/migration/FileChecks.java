package io.tablelog.migration;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.ExternalStores;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.jobs.importing.FileInspector;
import io.tablelog.migration.source.ParallelTasks;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.parquet.format.FileProfile;
import io.tablelog.parquet.format.ParquetField;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.format.ParquetTypes;
import io.tablelog.storage.ObjectKeys;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;

/**
 * Checks the paths of all new files, and the content of a sample of them, or of all. Thread-safe.
 */
final class FileChecks {
  private static final int SAMPLE_FILE_COUNT = 256;

  /** Beyond this many bytes of sampled files, only footers are read. */
  private static final long SAMPLE_BYTE_COUNT = 256 << 20;

  private static final Pattern TABLELOG_DATA_KEY =
      Pattern.compile("/data/\\d+/\\d+/[0-9a-f]{16}([0-9a-f]{6})?\\.[^/]*parquet");

  private final SourceStorage storage;
  private final TableDefinition definition;
  private final boolean inspectsAll;

  /** The files with the lowest path hashes. */
  private final TreeMap<Long, DataFile> sample = new TreeMap<>();

  private volatile long maxSampledHash = Long.MAX_VALUE;
  private final Map<FileProfile.Defect, String> examplesByDefect = new ConcurrentHashMap<>();

  FileChecks(SourceStorage storage, TableDefinition definition, boolean inspectsAll) {
    this.storage = storage;
    this.definition = definition;
    this.inspectsAll = inspectsAll;
  }

  void checkFile(DataFile file) {
    String path = file.getPath();
    ObjectKeys.validateKey(ExternalStores.getKey(path));
    int dataIndex = path.lastIndexOf("/data/");
    checkArgument(
        dataIndex < 0
            || !TABLELOG_DATA_KEY.matcher(path).region(dataIndex, path.length()).matches(),
        "file %s belongs to a Tablelog table, whose cleanup may delete it",
        path);
    long hash = file.computePathHash();
    if (inspectsAll) {
      inspectFile(file, /* readsValues= */ true);
    } else if (hash <= maxSampledHash) {
      synchronized (sample) {
        sample.put(hash, file);
        if (sample.size() > SAMPLE_FILE_COUNT) {
          maxSampledHash = sample.pollLastEntry().getKey();
        }
      }
    }
  }

  /**
   * Inspects the sample, and returns an example of each defect that Iceberg's Java reader has with
   * the files.
   */
  Map<FileProfile.Defect, String> finishChecks() {
    AtomicLong byteCount = new AtomicLong();
    ParallelTasks.runTasks(
        sample.values().iterator(),
        file -> inspectFile(file, byteCount.getAndAdd(file.getByteCount()) < SAMPLE_BYTE_COUNT));
    return examplesByDefect;
  }

  private void inspectFile(DataFile file, boolean readsValues) {

    ParquetFooter footer = storage.readFooter(file.getPath(), file.getByteCount());
    try {
      checkArgument(
          footer.getRowCount() == file.getPhysicalRowCount(),
          "there are %s rows, but the source's metadata declares %s",
          footer.getRowCount(),
          file.getPhysicalRowCount());
      checkArgument(
          !file.hasFieldIds()
              || footer.getRoot().children().stream()
                  .anyMatch(column -> column.getFieldId().isPresent()),
          "no column has a field id, and the source has no name mapping");
      checkMembers(file, footer.getRoot(), definition.getSchema().getFields());
      checkPartitionColumns(file, footer.getRoot());
      FileProfile profile =
          readsValues
              ? FileProfile.checkForeignFile(
                  footer, storage.openRanges(file.getPath(), file.getByteCount()))
              : FileProfile.inspectFooter(footer);
      profile
          .columnsByDefect()
          .keySet()
          .forEach(
              defect ->
                  examplesByDefect.putIfAbsent(
                      defect, "in %s, %s".formatted(file.getPath(), profile.describeDefects())));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("in file " + file.getPath() + ", " + e.getMessage(), e);
    }
  }

  /** The Iceberg export lets pyiceberg fill in only the first specification's columns. */
  private void checkPartitionColumns(DataFile file, ParquetField root) {
    List<Field> initialColumns =
        definition.getPartitioning().specs().get(0).listIdentityColumns(definition.getSchema());
    for (Field column : file.getPartition().getSpec().listIdentityColumns(definition.getSchema())) {
      checkArgument(
          initialColumns.contains(column)
              || root.findChild(column, definition, file.hasFieldIds()).isPresent(),
          "partition column '%s' is missing, and the table's first partitioning lacks it. Rewrite the file in an Iceberg source; for Delta, drop the table and migrate again",
          column.name());
    }
  }

  private void checkMembers(DataFile file, ParquetField struct, List<Field> fields) {
    for (Field field : fields) {
      if (file.getPartition().indexOf(field.id()) < 0) {
        struct
            .findChild(field, definition, file.hasFieldIds())
            .ifPresent(stored -> checkField(file, stored, field));
      }
    }
  }

  private void checkField(DataFile file, ParquetField stored, Field field) {
    checkArgument(
        stored.getFieldId().orElse(field.id()) == field.id(),
        "column '%s' has field id %s, which Iceberg readers would use, but the table's is %s",
        field.name(),
        stored.getFieldId().orElse(0),
        field.id());
    Type type = field.type();
    if (type instanceof StructType && stored.shape() == ParquetField.Shape.STRUCT) {
      checkMembers(file, stored, type.getChildren());
      return;
    }
    Type storedType = ParquetTypes.convertField(stored).type();
    checkArgument(
        type.isNested()
            ? storedType.getClass() == type.getClass()
            : FileInspector.isReadableAs(stored, storedType, type),
        "column '%s' has type %s, expected %s",
        field.name(),
        storedType,
        type);
    for (int index = 0; index < type.getChildren().size(); index++) {
      checkField(file, stored.children().get(index), type.getChildren().get(index));
    }
  }
}
