package io.tablelog.migration;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.jobs.importing.FileInspector;
import io.tablelog.jobs.importing.ValueChecks;
import io.tablelog.migration.source.ParallelTasks;
import io.tablelog.migration.source.SourceFile;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.parquet.format.FileProfile;
import io.tablelog.parquet.format.ParquetField;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.format.ParquetTypes;
import io.tablelog.parquet.format.StoredSchema;
import io.tablelog.storage.ObjectKeys;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Checks the paths of all new files, and the content of a sample of them, or of all. Thread-safe.
 */
final class FileChecks {
  /** Grows when a check is added, so that the next run inspects the table's files again. */
  static final int REVISION = 1;

  private static final int SAMPLE_FILE_COUNT = 256;

  /** Beyond this many bytes of sampled files, only footers are read. */
  private static final long SAMPLE_BYTE_COUNT = 256 << 20;

  private static final Pattern TABLELOG_DATA_KEY =
      Pattern.compile("/data/\\d+/\\d+/[0-9a-f]{16}([0-9a-f]{6})?\\.[^/]*parquet");

  private final SourceStorage storage;
  private final TableDefinition definition;
  private final MigrationSource.Format format;
  private final boolean inspectsAll;

  /** The files with the lowest path hashes. */
  private final TreeMap<Long, SourceFile> sample = new TreeMap<>();

  private volatile long maxSampledHash = Long.MAX_VALUE;
  private final Map<FileProfile.Defect, String> examplesByDefect = new ConcurrentHashMap<>();

  /** The path of each field in the files without field ids. */
  private final Set<List<String>> storedPaths = ConcurrentHashMap.newKeySet();

  private volatile boolean hasUndeclaredField;

  /** For each column, a file that stores a non-null value in its null partition. */
  private final Map<String, String> pathsByConvertedColumn = new ConcurrentSkipListMap<>();

  FileChecks(
      SourceStorage storage,
      TableDefinition definition,
      MigrationSource.Format format,
      boolean inspectsAll) {
    this.format = format;
    this.storage = storage;
    this.definition = definition;
    this.inspectsAll = inspectsAll;
  }

  /** Returns {@code source} with statistics that hold, unless only a sample is inspected. */
  SourceFile checkFile(SourceFile source) {
    DataFile file = source.file();
    String path = file.getPath();
    ObjectKeys.validateKey(ExternalStores.getKey(path));
    int dataIndex = path.lastIndexOf("/data/");
    checkArgument(
        dataIndex < 0
            || !TABLELOG_DATA_KEY.matcher(path).region(dataIndex, path.length()).matches(),
        "file %s belongs to a Tablelog table, whose cleanup may delete it",
        path);
    if (!inspectsAll) {
      offerToSample(source);
      return source;
    }
    return new SourceFile(
        inspectFile(file, /* readsValues= */ true, ValueChecks::correctStatistics),
        source.deletedPositions());
  }

  /** Checks a file that the table has, and returns its replacement if its statistics are wrong. */
  Optional<SourceFile> recheckFile(DataFile file, RoaringBitmap deletedPositions) {
    if (!inspectsAll) {
      offerToSample(new SourceFile(file, deletedPositions));
      return Optional.empty();
    }
    return inspectFile(
        file,
        /* readsValues= */ true,
        values ->
            values.hasValidStatistics()
                ? Optional.empty()
                : Optional.of(new SourceFile(values.correctStatistics(), deletedPositions)));
  }

  private void offerToSample(SourceFile source) {
    long hash = source.file().computePathHash();
    if (hash <= maxSampledHash) {
      synchronized (sample) {
        sample.put(hash, source);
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
        source ->
            checkArgument(
                inspectFile(
                    source.file(),
                    byteCount.getAndAdd(source.file().getByteCount()) < SAMPLE_BYTE_COUNT,
                    // Delta's statistics may cover only the live rows.
                    values -> !source.deletedPositions().isEmpty() || values.hasValidStatistics()),
                "the source's statistics of file %s contradict its rows; omit --inspect-sample, so that they are corrected",
                source.file().getPhysicalPath()));
    return examplesByDefect;
  }

  /** Returns a warning for each column whose stored values Delta has converted to null. */
  Stream<String> streamPartitionWarnings() {
    return pathsByConvertedColumn.entrySet().stream()
        .map(
            entry ->
                "Delta and Tablelog read null in partition column '%s' of files such as %s, but pyiceberg returns the stored value, such as '', until you run `tablelog compact --all` after the adoption"
                    .formatted(entry.getKey(), entry.getValue()));
  }

  /** Clears each guarantee of {@code source} that the checked files do not keep. */
  void updateGuarantees(MigrationSource.Builder source) {
    if (!sample.isEmpty()) {
      source.setHasUninspectedFiles(true);
    }
    boolean hasSkippedFile = maxSampledHash != Long.MAX_VALUE;
    if (hasSkippedFile
        || !examplesByDefect.keySet().stream().allMatch(FileProfile.Defect::affectsOnlyFilters)) {
      source.clearHasPortableFooters();
    }
    if (hasSkippedFile || hasUndeclaredField) {
      source.clearHasOnlyDeclaredFields();
    }
  }

  /**
   * Returns the definition with every name of the inspected files in its name mapping. So readers
   * find each spelling, and no later column takes over the values of an undeclared one.
   */
  TableDefinition addStoredNames() {
    TableDefinition result = definition;
    for (List<String> path :
        ImmutableList.sortedCopyOf(
            Comparators.lexicographical(Comparator.<String>naturalOrder()), storedPaths)) {
      int fieldId = Schema.ROOT_ID;
      for (String name : path) {
        result = result.withStoredName(fieldId, name);
        fieldId = result.findImportedFieldId(fieldId, name).orElseThrow();
      }
    }
    return result;
  }

  private void collectPaths(ParquetField parent, List<String> parentPath) {
    for (int index = 0; index < parent.children().size(); index++) {
      ParquetField child = parent.children().get(index);
      String name =
          switch (parent.shape()) {
            case LIST -> "element";
            case MAP -> index == 0 ? "key" : "value";
            case STRUCT, SCALAR -> child.getName();
          };
      List<String> path = ImmutableList.<String>builder().addAll(parentPath).add(name).build();
      storedPaths.add(path);
      collectPaths(child, path);
    }
  }

  private <T> T inspectFile(
      DataFile file, boolean readsValues, Function<ValueChecks, T> checkStatistics) {
    String path = file.getPhysicalPath();
    ParquetFooter footer = storage.readFooter(path, file.getByteCount());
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
      StoredSchema stored = new StoredSchema(footer.getRoot(), file.hasFieldIds(), definition);
      FileProfile profile =
          (readsValues
                  ? FileProfile.checkForeignFile(
                      footer, storage.openRanges(path, file.getByteCount()))
                  : FileProfile.inspectFooter(footer))
              .withDefectsOf(
                  stored.findDefects().withoutDefect(FileProfile.Defect.UNMAPPED_SPELLING));
      for (FileProfile.Defect defect : profile.columnsByDefect().keySet()) {
        examplesByDefect.putIfAbsent(
            defect, "in %s, %s".formatted(path, profile.describeDefects()));
      }
      if (stored.hasUndeclaredField(Set.of())) {
        hasUndeclaredField = true;
      }
      // Delta reserves its field ids in advance, so only a name shows that a column is restored.
      if (!file.hasFieldIds() || format == MigrationSource.Format.DELTA) {
        collectPaths(footer.getRoot(), List.of());
      }
      ValueChecks values =
          new ValueChecks(
              storage.stores(),
              definition,
              file,
              footer,
              readsValues
                  && !profile.columnsByDefect().containsKey(FileProfile.Defect.NAN_OUTSIDE_BOUNDS));
      values
          .checkPartition(format == MigrationSource.Format.DELTA)
          .forEach(column -> pathsByConvertedColumn.putIfAbsent(column, path));
      return checkStatistics.apply(values);
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new IllegalArgumentException("in file " + path + ", " + e.getMessage(), e);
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
      struct
          .findChild(field, definition, file.hasFieldIds())
          .ifPresent(stored -> checkField(file, stored, field));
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
