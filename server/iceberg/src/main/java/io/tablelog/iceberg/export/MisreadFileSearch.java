package io.tablelog.iceberg.export;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.math.LongMath;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.MisreadFile;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.FormatFeature;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.iceberg.metadata.IcebergLayout;
import io.tablelog.iceberg.metadata.MappedNames;
import io.tablelog.iceberg.metadata.MisreadFiles;
import io.tablelog.parquet.format.ExactFileNames;
import io.tablelog.parquet.format.FileProfile;
import io.tablelog.parquet.format.FileRanges;
import io.tablelog.parquet.format.ParquetField;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.format.StoredSchema;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Finds the files of a manifest whose {@link FileProfile} is not exact. It reads those whose
 * {@linkplain ExactFileNames names} do not say so. Thread-safe.
 */
public final class MisreadFileSearch {
  /** In a table with more files or bytes, the values of a sample of about this size are read. */
  private static final int MAX_FILE_COUNT = 10_000;

  private static final long MAX_BYTE_COUNT = 4L << 30;
  private static final int CONCURRENCY = 16;
  private static final int FOOTER_CONCURRENCY = 64;
  private static final long MICROS_PER_MILLI = 1000;
  private static final int MAX_CACHED_FILE_COUNT = 100_000;
  private static final Value ZERO = Value.ofDouble(0);

  private record Inspection(DataFile file, boolean readsValues) {}

  private record CacheKey(String location, long byteCount, boolean readsValues) {}

  /** What a file shows, whichever table lists it. */
  private record Content(ParquetField root, FileProfile profile) {}

  /** One version of a table in one Iceberg format. */
  private record Target(
      ObjectStore store, TableDefinition definition, MappedNames names, int icebergFormat) {}

  private final FileStores stores;
  private final Interner<Content> contents = Interners.newWeakInterner();
  private final Cache<CacheKey, Optional<Content>> results =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_FILE_COUNT).build();

  public MisreadFileSearch(FileStores stores) {
    this.stores = stores;
  }

  /** Returns whether an import, a migration or an Iceberg client may have added a file. */
  static boolean mayHaveForeignFiles(TableHeader header) {
    return header.getImportLocationsCount() > 0
        || (mayHaveAppendedFiles(header) && !header.getDefinition().hasPrimaryKey());
  }

  private static boolean mayHaveAppendedFiles(TableHeader header) {
    return FormatFeature.BATCH_GROUPS.isEnabledIn(header.getFormat());
  }

  /**
   * Returns the most severe result among {@code files} of the version in {@code header}. Blocks.
   */
  MisreadFile searchFiles(
      List<DataFile> files,
      ObjectStore tableStore,
      TableDefinition definition,
      TableHeader header,
      int icebergFormat) {
    Collection<Field> fields = definition.getSchema().getFieldsById().values();
    boolean hasCollections = hasCollections(definition);
    List<Field> filteredFields =
        fields.stream()
            .filter(field -> field.type().isFloatingPoint() || isTimestamp(field.type()))
            .toList();
    boolean hasAppendedFiles = mayHaveAppendedFiles(header);
    // With a power of two, the sample of a growing table is a subset of its cached earlier samples.
    long sampleInterval =
        LongMath.ceilingPowerOfTwo(
            1
                + Math.max(
                    header.getFileCount() / MAX_FILE_COUNT,
                    header.getByteCount() / MAX_BYTE_COUNT));
    Target target = new Target(tableStore, definition, new MappedNames(definition), icebergFormat);
    List<Inspection> imported = new ArrayList<>();
    List<Inspection> footers = new ArrayList<>();
    List<Inspection> written = new ArrayList<>();
    MisreadFile.Builder skipped = MisreadFile.newBuilder();
    for (DataFile file : files) {
      boolean isForeign = file.findUpload() == null;
      boolean needsValues =
          isForeign
              ? !filteredFields.isEmpty()
              : !ExactFileNames.isExact(file)
                  && filteredFields.stream()
                      .anyMatch(field -> mayHaveDefect(file, field, hasAppendedFiles));
      if (needsValues && file.getPhysicalPath().hashCode() % sampleInterval == 0) {
        (isForeign ? imported : written).add(new Inspection(file, true));
        continue;
      }
      if (needsValues) {
        skipped.setSeverity(MisreadFile.Severity.UNINSPECTED);
      }
      if (isForeign
          && (needsFooter(file, header, hasCollections)
              || (!file.hasFieldIds() && target.names().omitsAnyName())
              || (needsValues && footers.isEmpty()))) {
        footers.add(new Inspection(file, false));
      }
    }
    return MisreadFiles.findMostSevere(
        Stream.of(
            skipped.build(),
            inspectImportedFiles(imported, CONCURRENCY, target),
            inspectImportedFiles(footers, FOOTER_CONCURRENCY, target),
            inspectFiles(written, CONCURRENCY, target)));
  }

  /**
   * Like {@link #searchFiles}, but finds only the defects of footers, which are all that the
   * residual filter of a server plan may leave. Blocks.
   */
  MisreadFile searchFooters(List<DataFile> files, IcebergLayout layout, TableHeader header) {
    TableDefinition definition = layout.getDefinition();
    Target target =
        new Target(layout.getStore(), definition, new MappedNames(definition), layout.getFormat());
    boolean hasCollections = hasCollections(definition);
    List<Field> appendedTimestamps =
        definition.getSchema().getFieldsById().values().stream()
            .filter(field -> isTimestamp(field.type()) && mayHaveAppendedFiles(header))
            .toList();
    List<Inspection> imported = new ArrayList<>();
    List<Inspection> written = new ArrayList<>();
    for (DataFile file : files) {
      if (file.findUpload() == null) {
        if (needsFooter(file, header, hasCollections)
            || (!file.hasFieldIds() && target.names().omitsAnyName())) {
          imported.add(new Inspection(file, false));
        }
      } else if (!ExactFileNames.isExact(file)
          && appendedTimestamps.stream().anyMatch(field -> mayHaveDefect(file, field, true))) {
        written.add(new Inspection(file, false));
      }
    }
    return MisreadFiles.findMostSevere(
        Stream.of(
            inspectImportedFiles(imported, FOOTER_CONCURRENCY, target),
            inspectFiles(written, FOOTER_CONCURRENCY, target)));
  }

  /** Returns false if {@link #searchFooters} would read none of {@code files}. */
  public static boolean mayNeedFooters(List<DataFile> files) {
    return files.stream()
        .anyMatch(file -> file.findUpload() == null || !ExactFileNames.isExact(file));
  }

  private static boolean hasCollections(TableDefinition definition) {
    return definition.getSchema().getFieldsById().values().stream()
        .map(Field::type)
        .anyMatch(type -> type instanceof ListType || type instanceof MapType);
  }

  /**
   * No server plan corrects the defects of a footer, so a sample does not suffice. Import has
   * always checked names and ids, and a migration records whether it has checked all files.
   */
  private static boolean needsFooter(DataFile file, TableHeader header, boolean hasCollections) {
    Optional<MigrationSource> source = MigrationSources.findSource(header);
    if (source.isEmpty()) {
      return hasCollections;
    }
    return !source.get().getHasPortableFooters()
        || (hasCollections && !file.getPhysicalPath().startsWith(source.get().getRoot() + "/"));
  }

  /** A server may lack access to files that its clients can read. */
  private MisreadFile inspectImportedFiles(
      List<Inspection> inspections, int concurrency, Target target) {
    try {
      return inspectFiles(inspections, concurrency, target);
    } catch (StorageException | IllegalArgumentException failure) {
      return MisreadFile.newBuilder()
          .setSeverity(
              target.names().omitsAnyName()
                  ? MisreadFile.Severity.ALL_READS
                  : MisreadFile.Severity.FILTERED_READS)
          .setDescription("the server cannot read its imported files: " + failure.getMessage())
          .build();
    }
  }

  /** Skips the remaining files once one has the highest severity. */
  private MisreadFile inspectFiles(List<Inspection> inspections, int concurrency, Target target) {
    AtomicBoolean isDecided = new AtomicBoolean();
    return MisreadFiles.findMostSevere(
        Transfers.runOnThreads(
            inspections,
            concurrency,
            inspection -> {
              MisreadFile result =
                  isDecided.get()
                      ? MisreadFile.getDefaultInstance()
                      : inspectFile(inspection, target);
              if (result.getSeverity() == MisreadFile.Severity.ALL_READS) {
                isDecided.set(true);
              }
              return result;
            })
            .stream());
  }

  private static boolean isTimestamp(Type type) {
    return type == PrimitiveType.TIMESTAMP || type == PrimitiveType.TIMESTAMP_NTZ;
  }

  /** Release 0.2 committed the files of Iceberg clients with any defect. */
  private static boolean mayHaveDefect(DataFile file, Field field, boolean mayBeAppended) {
    ColumnStatistics column = file.findStatistics(field.id());
    if (field.type().isFloatingPoint()) {
      return mayHaveZero(file, field)
          || (mayBeAppended && (column == null || column.nanCount() != 0));
    }
    return mayBeAppended
        && (column == null
            || Stream.of(column.lowerBound(), column.upperBound())
                .allMatch(bound -> bound == null || bound.toLong() % MICROS_PER_MILLI == 0));
  }

  /** A negative zero is the only defect of the files that earlier releases wrote. */
  private static boolean mayHaveZero(DataFile file, Field field) {
    return file.getStatistics().stream()
        .filter(column -> column.fieldId() == field.id())
        .noneMatch(
            column ->
                (column.lowerBound() != null && column.lowerBound().compareTo(ZERO) > 0)
                    || (column.upperBound() != null && column.upperBound().compareTo(ZERO) < 0));
  }

  private MisreadFile inspectFile(Inspection inspection, Target target) {
    DataFile file = inspection.file();
    FileStores.StoredFile stored = stores.resolvePath(target.store(), file.getPhysicalPath());
    CacheKey key =
        new CacheKey(
            stored.store().getLocation(stored.key()),
            file.getByteCount(),
            inspection.readsValues());
    // A computation inside the cache would block other keys during the read.
    Optional<Content> content =
        Objects.requireNonNullElseGet(
            results.getIfPresent(key), () -> findContent(inspection, stored));
    results.put(key, content);
    return content
        .map(found -> describeProfile(key.location(), completeProfile(found, file, target)))
        .orElse(MisreadFile.getDefaultInstance());
  }

  private Optional<Content> findContent(Inspection inspection, FileStores.StoredFile stored) {
    try {
      return Optional.of(contents.intern(readContent(inspection, stored)));
    } catch (ObjectNotFoundException | IllegalArgumentException damaged) {
      // Every reader fails on such a file, and the table's other files must stay readable.
      return Optional.empty();
    }
  }

  private static FileProfile completeProfile(Content content, DataFile file, Target target) {
    if (file.findUpload() != null) {
      return content.profile();
    }
    StoredSchema stored = new StoredSchema(content.root(), file.hasFieldIds(), target.definition());
    FileProfile profile = content.profile().withDefectsOf(stored.findDefects());
    if (target.names().omitsAnyName()) {
      profile =
          stored
              .findUnnumberedName(target.names()::omitsName)
              .map(name -> new FileProfile(Map.of(FileProfile.Defect.AMBIGUOUS_PATH, name)))
              .map(profile::withDefectsOf)
              .orElse(profile);
    }
    return target.icebergFormat() >= 3
        ? profile
        : profile.withoutDefect(FileProfile.Defect.FOREIGN_LINEAGE);
  }

  private static Content readContent(Inspection inspection, FileStores.StoredFile stored) {
    long byteCount = inspection.file().getByteCount();
    ParquetFooter footer =
        Transfers.awaitResult(ParquetFooter.readObject(stored.store(), stored.key(), byteCount));
    return new Content(
        footer.getRoot(),
        inspection.readsValues()
            ? FileProfile.inspectFile(
                footer, FileRanges.ofObject(stored.store(), stored.key(), byteCount))
            : FileProfile.inspectFooter(footer));
  }

  private static MisreadFile describeProfile(String location, FileProfile profile) {
    if (profile.isExact()) {
      return MisreadFile.getDefaultInstance();
    }
    boolean affectsOnlyFilters =
        profile.columnsByDefect().keySet().stream()
            .allMatch(FileProfile.Defect::affectsOnlyFilters);
    return MisreadFile.newBuilder()
        .setSeverity(
            affectsOnlyFilters
                ? MisreadFile.Severity.FILTERED_READS
                : MisreadFile.Severity.ALL_READS)
        .setDescription("in %s, %s".formatted(location, profile.describeDefects()))
        .build();
  }
}
