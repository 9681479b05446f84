package io.tablelog.migration;

import com.google.common.collect.Iterables;
import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.importing.ImportJob;
import io.tablelog.jobs.importing.ImportMode;
import io.tablelog.jobs.importing.ResumingInspector;
import io.tablelog.maintenance.MaintenanceWorker;
import io.tablelog.maintenance.PurgeResult;
import io.tablelog.maintenance.WorkerSettings;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A warehouse, and the operations on its table {@code events}. */
abstract class MigrationTestBase {
  static final String NAME = "events";
  static final CleanupOptions ERASURE =
      CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withErasesNow(true);

  @TempDir Path directory;
  Catalog catalog;
  private final List<TestSource> sources = new ArrayList<>();

  @BeforeEach
  void openWarehouse() throws IOException {
    catalog =
        Catalog.openWarehouse(Files.createDirectory(directory.resolve("warehouse")).toString());
  }

  @AfterEach
  void closeWarehouse() {
    catalog.close();
    sources.forEach(TestSource::close);
  }

  TestSource createSource(String format) throws IOException {
    sources.add(TestSource.createSource(format, directory.resolve("source" + sources.size())));
    return Iterables.getLast(sources);
  }

  MigrationResult migrateSource(TestSource source) {
    return migrateSource(source, source.createOptions());
  }

  MigrationResult migrateSource(TestSource source, MigrationOptions options) {
    return Migration.migrateTable(catalog, NAME, source.getLocation(), options);
  }

  MigrationResult adoptSource(TestSource source) {
    return Migration.adoptTable(catalog, NAME, source.createOptions());
  }

  /** Returns options that run {@code action} when a run first reports {@code phasePrefix}. */
  static MigrationOptions interceptPhase(TestSource source, String phasePrefix, Runnable action) {
    AtomicInteger callCount = new AtomicInteger();
    return source
        .createOptions()
        .setProgressListener(
            (phase, completedCount, totalCount) -> {
              if (phase.startsWith(phasePrefix) && callCount.getAndIncrement() == 0) {
                action.run();
              }
            });
  }

  @SuppressWarnings("DoNotCallSuggester")
  static void abortRun() {
    throw new CancellationException();
  }

  Table loadTable() {
    return catalog.loadTable(NAME);
  }

  PurgeResult purgeTable() throws InterruptedException {
    try (MaintenanceWorker worker = new MaintenanceWorker(catalog, WorkerSettings.DEFAULT)) {
      return worker.purgeTable(NAME, Predicates.alwaysTrue(), ERASURE);
    }
  }

  /** Commits a step as release 0.2.0 did, which recorded nothing about its inspection. */
  void commitEarlierStep(
      MigrationSource.Phase phase, List<DataFile> added, List<DataFile> removed) {
    Snapshot head = loadTable().getSnapshot();
    MigrationSource last = MigrationStep.findSource(head).orElseThrow();
    MigrationSource.Builder source = last.toBuilder().setPhase(phase);
    last.getAllFields().keySet().stream()
        .filter(field -> field.getNumber() >= MigrationSource.INCARNATION_FIELD_NUMBER)
        .forEach(source::clearField);
    try (MigrationStep step = MigrationStep.beginStep(catalog, head, head.getDefinition())) {
      var unused = step.commitFiles(source.build(), added, removed);
    }
  }

  /** Creates the owner marker and commits the adoption as release 0.2.0 did, without a fence. */
  void commitEarlierAdoption(TestSource source) throws IOException {
    Files.writeString(
        source.root.resolve("_tablelog_owner"),
        "location=%s id=%s\n".formatted(loadTable().getLocation(), loadTable().getId()));
    commitEarlierStep(MigrationSource.Phase.ADOPTED, List.of(), List.of());
  }

  void importFiles(Table table, Path location, ImportMode mode) {
    try (FileStores stores = new FileStores(Map.of())) {
      var inspector =
          new ResumingInspector(
              stores,
              directory.resolve("journal"),
              ProgressListener.NONE,
              null,
              WriterOptions.DEFAULT,
              1);
      var unused =
          ImportJob.createJob(table, stores, location.toString(), inspector, mode)
              .commitWithoutBatchId();
    }
  }

  Committed commitEmptyBatch(BatchId batch) {
    try (Append append = loadTable().beginAppend()) {
      return append.commitBatch(batch);
    }
  }

  void deletePartition(int part) {
    try (Transaction transaction = loadTable().beginTransaction()) {
      transaction.removeFiles(transaction.scanFiles(Predicates.equal("part", part)));
      transaction.commitWithoutBatchId();
    }
  }
}
