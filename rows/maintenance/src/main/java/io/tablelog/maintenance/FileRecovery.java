package io.tablelog.maintenance;

import static java.util.Objects.requireNonNull;

import io.tablelog.client.TablelogException;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileRedaction;
import io.tablelog.core.file.Partition;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.importing.FileInspector;
import io.tablelog.jobs.importing.MigratedFiles;
import io.tablelog.jobs.importing.SourceDescriptions;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.read.OpenedFile;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.LoggerFactory;

/**
 * Describes the redacted files of {@code replay} again. The content hash in the log confirms a
 * description. Without that confirmation, a file gets no statistics, and only partition values that
 * its first row or a later log entry states.
 */
record FileRecovery(
    RedactedReplay replay, ObjectStore tableStore, FileStores fileStores, ZoneId importTimeZone) {
  private static final int CONCURRENT_READ_COUNT = 64;
  private static final int MAX_NAMED_FILE_COUNT = 10;

  /** Describes all files or throws, and returns the number of those that lose their statistics. */
  long describeFiles() {
    List<DataFile> descriptions = describeOwnFiles();
    descriptions.stream()
        .filter(file -> !file.omitsStatistics())
        .forEach(replay::acceptDescription);
    replay.getImports().forEach(this::describeImportedFiles);
    if (replay.listRedactedFiles().stream().anyMatch(file -> file.findUpload() == null)) {
      replay.findMigratedState().ifPresent(this::describeFromSource);
    }
    int unconfirmedCount = replay.listRedactedFiles().size();
    if (unconfirmedCount > 0) {
      replay.acceptLaterDescriptions();
      descriptions.forEach(replay::acceptDescription);
    }
    List<DataFile> remaining = replay.listRedactedFiles();
    if (!remaining.isEmpty()) {
      throw new TablelogException(
          "The baseline cannot be rebuilt: %d files are missing or do not show their partition values, such as %s. Restore the files or the baseline from a backup. A path in redacted/ stands for an imported file, which also needs the --time-zone of its import"
              .formatted(
                  remaining.size(),
                  remaining.stream()
                      .limit(MAX_NAMED_FILE_COUNT)
                      .map(DataFile::getPhysicalPath)
                      .toList()),
          null);
    }
    return unconfirmedCount;
  }

  private List<DataFile> describeOwnFiles() {
    List<DataFile> files =
        replay.listRedactedFiles().stream().filter(file -> file.findUpload() != null).toList();
    if (files.isEmpty()) {
      return List.of();
    }
    TableReader reader = new TableReader(replay.listDefinitions().get(0), tableStore, fileStores);
    // Reading a row blocks, so it must not run on a thread of the store.
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      return describeAll(
          files,
          file ->
              reader
                  .readFooter(file)
                  .thenApplyAsync(opened -> describeOwnFile(reader, opened), executor));
    } finally {
      executor.shutdownNow();
    }
  }

  private Optional<DataFile> describeOwnFile(TableReader reader, OpenedFile opened) {
    DataFile redacted = opened.file();
    Map<PartitionSpec, Optional<Partition>> partitions = new HashMap<>();
    // Any definition may have selected the columns that have statistics.
    for (TableDefinition definition : replay.listDefinitions()) {
      for (PartitionSpec spec : definition.getPartitioning().specs()) {
        Optional<DataFile> confirmed =
            partitions.computeIfAbsent(spec, unused -> readPartition(reader, opened, spec)).stream()
                // Release 0.2.0 selected an appended file's statistics by the current
                // specification.
                .flatMap(
                    partition ->
                        Stream.of(definition.withPartitionSpec(spec), definition)
                            .map(
                                selecting ->
                                    opened
                                        .footer()
                                        .describeFile(selecting, redacted.hasFieldIds())
                                        .setPath(redacted.getPhysicalPath())
                                        .setPartition(partition)
                                        .build()))
                .filter(redacted::hasContentOf)
                .findFirst();
        if (confirmed.isPresent()) {
          return confirmed;
        }
      }
    }
    // Only the content hash shows which of several specifications a file has.
    return partitions.size() > 1
        ? Optional.empty()
        : partitions
            .values()
            .iterator()
            .next()
            .map(partition -> FileRedaction.restorePartition(redacted, partition));
  }

  /**
   * Returns the partition of the first row, if the file stores its source columns. The bounds in a
   * footer may be truncated or absent.
   */
  private static Optional<Partition> readPartition(
      TableReader reader, OpenedFile opened, PartitionSpec spec) {
    TableDefinition definition = reader.getDefinition();
    Partition partition = Partition.EMPTY;
    for (PartitionField field : spec.fields()) {
      Field source = definition.getSchema().getFieldsById().get(field.sourceId());
      if (source == null
          || opened.footer().getRowCount() == 0
          || opened
              .footer()
              .getRoot()
              .findChild(source, definition, opened.file().hasFieldIds())
              .isEmpty()) {
        return Optional.empty();
      }
      RowBatch row =
          reader.openRows(opened, List.of(source), RoaringBitmap.bitmapOf(0)).readBatch();
      ScalarVector values = (ScalarVector) requireNonNull(row).getColumn(0);
      partition =
          partition.appendValue(
              field, values.isNull(0) ? null : field.applyTransform(values.getValue(0)));
    }
    return Optional.of(partition);
  }

  /** The log keeps only the size and the content hash of an imported file. */
  private void describeImportedFiles(String location, TableDefinition definition) {
    Set<Long> byteCounts =
        replay.listRedactedFiles().stream()
            .filter(file -> file.findUpload() == null)
            .map(DataFile::getByteCount)
            .collect(Collectors.toSet());
    if (byteCounts.isEmpty()) {
      return;
    }
    String directory = location.replaceFirst("/$", "");
    List<ObjectInfo> candidates = new ArrayList<>();
    try (ObjectStore source = fileStores.openDirectory(directory)) {
      Transfers.awaitResult(
          Listings.visitRange(
              source,
              "",
              "",
              null,
              page ->
                  page.stream()
                      .filter(object -> byteCounts.contains(object.byteCount()))
                      .forEach(candidates::add)));
    }
    describeAll(
            candidates,
            object ->
                FileInspector.inspectFile(
                        fileStores,
                        definition,
                        directory,
                        object.key(),
                        object.byteCount(),
                        importTimeZone)
                    .thenApply(inspected -> Optional.of(inspected.file())))
        .forEach(replay::acceptDescription);
    if (replay.listRedactedFiles().stream().anyMatch(file -> file.findUpload() == null)) {
      Transfers.runOnThreads(
              candidates, CONCURRENT_READ_COUNT, object -> describeMigratedFile(directory, object))
          .forEach(descriptions -> descriptions.forEach(replay::acceptDescription));
    }
  }

  /** The hash of a migrated file may cover statistics or a partition that only its source has. */
  private void describeFromSource(RedactedReplay.MigratedState migrated) {
    for (SourceDescriptions descriptions : ServiceLoader.load(SourceDescriptions.class)) {
      try {
        descriptions.visitFiles(
            fileStores, migrated.source(), migrated.definition(), replay::acceptDescription);
      } catch (RuntimeException failure) {
        // Later log entries may still describe the files, and the repair fails if they do not.
        LoggerFactory.getLogger(FileRecovery.class)
            .warn(
                "Cannot read the metadata of the source {}: {}",
                migrated.source().getRoot(),
                failure.toString());
      }
    }
  }

  private List<DataFile> describeMigratedFile(String root, ObjectInfo object) {
    try {
      return MigratedFiles.listDescriptions(
          fileStores,
          replay.listDefinitions(),
          root,
          object.key(),
          object.byteCount(),
          importTimeZone);
    } catch (ObjectNotFoundException | IllegalArgumentException notParquet) {
      return List.of();
    }
  }

  /** Omits the files that are absent or malformed. Any other failure of storage is thrown. */
  private static <T> List<DataFile> describeAll(
      List<T> inputs, Function<T, CompletableFuture<Optional<DataFile>>> describeFile) {
    return Transfers.runConcurrently(
            inputs,
            CONCURRENT_READ_COUNT,
            input ->
                describeFile
                    .apply(input)
                    .exceptionally(
                        failure -> {
                          Throwable cause = Futures.unwrapFailure(failure);
                          if (cause instanceof ObjectNotFoundException
                              || cause instanceof DamagedObjectException
                              || cause instanceof IllegalArgumentException) {
                            return Optional.empty();
                          }
                          throw new CompletionException(cause);
                        }))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }
}
