package io.tablelog.iceberg.export;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.math.LongMath;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MisreadFile;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.iceberg.metadata.MisreadFiles;
import io.tablelog.parquet.format.ExactFileNames;
import io.tablelog.parquet.format.FileProfile;
import io.tablelog.parquet.format.FileRanges;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the files of a manifest whose {@link FileProfile} is not exact. It reads those whose
 * {@linkplain ExactFileNames names} do not say so. Thread-safe.
 */
public final class MisreadFileSearch {
  /** In a table with more files or bytes, a sample of about this size is inspected. */
  private static final int MAX_FILE_COUNT = 10_000;

  private static final long MAX_BYTE_COUNT = 4L << 30;
  private static final int CONCURRENCY = 16;
  private static final int MAX_CACHED_FILE_COUNT = 100_000;
  private static final Value ZERO = Value.ofDouble(0);

  private record Inspection(DataFile file, boolean readsValues) {}

  private record CacheKey(String location, long byteCount, boolean readsValues) {}

  private final FileStores stores;
  private final Cache<CacheKey, MisreadFile> results =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_FILE_COUNT).build();

  public MisreadFileSearch(FileStores stores) {
    this.stores = stores;
  }

  /**
   * Returns the most severe result among {@code files} of the version in {@code header}. Blocks.
   */
  MisreadFile searchFiles(
      List<DataFile> files,
      ObjectStore tableStore,
      TableDefinition definition,
      TableHeader header) {
    Collection<Field> fields = definition.getSchema().getFieldsById().values();

    List<Field> floatFields =
        fields.stream().filter(field -> field.type().isFloatingPoint()).toList();
    if (floatFields.isEmpty()
        && (header.getImportLocationsCount() == 0
            || fields.stream()
                .map(Field::type)
                .noneMatch(MisreadFileSearch::isTimestampOrCollection))) {
      return MisreadFile.getDefaultInstance();
    }
    // With a power of two, the sample of a growing table is a subset of its cached earlier samples.
    long sampleInterval =
        LongMath.ceilingPowerOfTwo(
            1
                + Math.max(
                    header.getFileCount() / MAX_FILE_COUNT,
                    header.getByteCount() / MAX_BYTE_COUNT));
    List<Inspection> imported = new ArrayList<>();
    List<Inspection> written = new ArrayList<>();
    MisreadFile.Builder skipped = MisreadFile.newBuilder();
    for (DataFile file : files) {
      boolean isSampled = file.getPhysicalPath().hashCode() % sampleInterval == 0;
      if (file.findUpload() == null) {
        if (!isSampled) {
          skipped.setSeverity(MisreadFile.Severity.UNINSPECTED);
        }
        if (isSampled || imported.isEmpty()) {
          imported.add(new Inspection(file, isSampled));
        }
      } else if (!ExactFileNames.isExact(file)
          && floatFields.stream().anyMatch(field -> mayHaveZero(file, field))) {
        if (isSampled) {
          written.add(new Inspection(file, true));
        } else {
          skipped.setSeverity(MisreadFile.Severity.UNINSPECTED);
        }
      }
    }
    return MisreadFiles.findMostSevere(
        Stream.of(
            skipped.build(),
            inspectImportedFiles(imported, tableStore),
            inspectFiles(written, tableStore)));
  }

  /** A server may lack access to files that its clients can read. */
  private MisreadFile inspectImportedFiles(List<Inspection> inspections, ObjectStore tableStore) {
    try {
      return inspectFiles(inspections, tableStore);
    } catch (StorageException | IllegalArgumentException failure) {

      return MisreadFile.newBuilder()
          .setSeverity(MisreadFile.Severity.FILTERED_READS)
          .setDescription("the server cannot read its imported files: " + failure.getMessage())
          .build();
    }
  }

  private MisreadFile inspectFiles(List<Inspection> inspections, ObjectStore tableStore) {
    return MisreadFiles.findMostSevere(
        Transfers.runOnThreads(
            inspections, CONCURRENCY, inspection -> inspectFile(inspection, tableStore))
            .stream());
  }

  private static boolean isTimestampOrCollection(Type type) {
    return type == PrimitiveType.TIMESTAMP
        || type == PrimitiveType.TIMESTAMP_NTZ
        || type instanceof ListType
        || type instanceof MapType;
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

  private MisreadFile inspectFile(Inspection inspection, ObjectStore tableStore) {
    FileStores.StoredFile stored =
        stores.resolvePath(tableStore, inspection.file().getPhysicalPath());
    CacheKey key =
        new CacheKey(
            stored.store().getLocation(stored.key()),
            inspection.file().getByteCount(),
            inspection.readsValues());
    MisreadFile result = results.getIfPresent(key);
    if (result == null) {
      try {
        result = describeProfile(key.location(), readProfile(inspection, stored));
      } catch (ObjectNotFoundException | IllegalArgumentException damaged) {
        // Every reader fails on such a file, and the table's other files must stay readable.
        result = MisreadFile.getDefaultInstance();
      }
      results.put(key, result);
    }
    return result;
  }

  private static FileProfile readProfile(Inspection inspection, FileStores.StoredFile stored) {
    long byteCount = inspection.file().getByteCount();
    ParquetFooter footer =
        Transfers.awaitResult(ParquetFooter.readObject(stored.store(), stored.key(), byteCount));
    return inspection.readsValues()
        ? FileProfile.inspectFile(
            footer, FileRanges.ofObject(stored.store(), stored.key(), byteCount))
        : FileProfile.inspectFooter(footer);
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
