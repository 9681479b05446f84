package io.tablelog.maintenance;

import io.tablelog.client.TablelogException;
import io.tablelog.core.file.ColumnStatistics;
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
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Describes the redacted files of {@code replay} again. The content hash in the log confirms a
 * description. Without that confirmation, a file gets no statistics, and only partition values that
 * its footer or a later log entry states.
 */
record FileRecovery(
    RedactedReplay replay, ObjectStore tableStore, FileStores fileStores, ZoneId importTimeZone) {
  private static final int CONCURRENT_READ_COUNT = 64;
  private static final int MAX_NAMED_FILE_COUNT = 10;

  /** Describes all files or throws, and returns the number of those that lose their statistics. */
  long describeFiles() {
    List<DataFile> descriptions =
        describeAll(
            replay.listRedactedFiles().stream().filter(file -> file.findUpload() != null).toList(),
            this::describeOwnFile);
    descriptions.stream()
        .filter(file -> !file.omitsStatistics())
        .forEach(replay::acceptDescription);
    replay.getImports().forEach(this::describeImportedFiles);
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

  private CompletableFuture<Optional<DataFile>> describeOwnFile(DataFile redacted) {
    return ParquetFooter.readObject(tableStore, redacted.getPhysicalPath(), redacted.getByteCount())
        .thenApply(footer -> describeOwnFile(redacted, footer));
  }

  private Optional<DataFile> describeOwnFile(DataFile redacted, ParquetFooter footer) {
    List<TableDefinition> definitions = replay.listDefinitions();
    if (footer.getRowCount() != redacted.getPhysicalRowCount()) {
      return Optional.empty();
    }
    for (TableDefinition definition : definitions) {
      for (PartitionSpec spec : definition.getPartitioning().specs()) {
        TableDefinition written = definition.withPartitionSpec(spec);
        Optional<DataFile> confirmed =
            findPartition(redacted, footer, written)
                .map(
                    partition ->
                        footer
                            .describeFile(written, redacted.hasFieldIds())
                            .setPath(redacted.getPhysicalPath())
                            .setPartition(partition)
                            .build())
                .filter(redacted::hasContentOf);
        if (confirmed.isPresent()) {
          return confirmed;
        }
      }
    }
    // Only the content hash shows a file's specification, and that a bound was not truncated.
    boolean needsConfirmation =
        definitions.stream()
            .anyMatch(
                definition ->
                    definition.getPartitioning().hasEvolved()
                        || definition.getPartitionSpec().hasTransforms());
    return needsConfirmation
        ? Optional.empty()
        : findPartition(redacted, footer, definitions.get(0))
            .map(partition -> FileRedaction.restorePartition(redacted, partition));
  }

  private static Optional<Partition> findPartition(
      DataFile file, ParquetFooter footer, TableDefinition definition) {
    Partition partition = Partition.EMPTY;
    for (PartitionField partitionField : definition.getPartitionSpec().fields()) {
      Field field = definition.getSchema().getField(partitionField.sourceId());
      ColumnStatistics statistics =
          footer
              .getRoot()
              .findChild(field, definition, file.hasFieldIds())
              .map(column -> footer.computeStatistics(column, field.id()))
              .orElse(null);
      if (statistics == null
          || (partitionField.isIdentity()
              && !FileInspector.hasSingleValue(
                  statistics, statistics.lowerBound(), footer.getRowCount()))) {
        return Optional.empty();
      }
      partition =
          partition.appendValue(
              partitionField,
              statistics.lowerBound() == null
                  ? null
                  : partitionField.applyTransform(statistics.lowerBound()));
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
