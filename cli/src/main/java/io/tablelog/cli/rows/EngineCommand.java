package io.tablelog.cli.rows;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.cli.framework.ProgressReporter;
import io.tablelog.cli.framework.Quantities;
import io.tablelog.client.Catalog;
import io.tablelog.client.FileTotals;
import io.tablelog.core.unit.Units;
import io.tablelog.data.DataEngine;
import io.tablelog.data.sql.SqlDialect;
import io.tablelog.maintenance.WorkerSettings;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A subcommand that runs on the embedded query engine, and shows progress on long work. */
abstract class EngineCommand extends CatalogCommand {
  @Option(
      names = "--memory-limit",
      order = 80,
      paramLabel = "SIZE",
      description = "Spill to disk beyond this size, such as 4GiB (default: 80%% of the RAM).")
  private @Nullable String memoryLimit;

  @Option(
      names = "--threads",
      order = 81,
      paramLabel = "N",
      description = "Worker threads (default: one per core).")
  private @Nullable Integer threadCount;

  @Option(
      names = "--temporary-directory",
      order = 82,
      paramLabel = "DIRECTORY",
      description = "For downloads, new files and spilled data (default: the system's).")
  private @Nullable Path temporaryDirectory;

  private volatile @Nullable ProgressReporter reporter;

  abstract void runWithEngine(Catalog catalog, DataEngine engine) throws Exception;

  SqlDialect getDialect() {
    return SqlDialect.STANDARD;
  }

  @Override
  protected final void runWithCatalog(Catalog catalog) throws Exception {
    DataEngine.Builder builder =
        DataEngine.builder()
            .setEnvironment(getOptions().getEnvironment())
            .setFileAccessAllowed(true)
            .setDialect(getDialect())
            .setProgressListener(this::showProgress);
    Optional.ofNullable(memoryLimit).map(Units::parseByteCount).ifPresent(builder::setMemoryLimit);
    Optional.ofNullable(threadCount).ifPresent(builder::setThreadCount);
    Optional.ofNullable(temporaryDirectory).ifPresent(builder::setTemporaryDirectory);
    try (DataEngine engine = builder.build()) {
      runWithEngine(catalog, engine);
    }
  }

  final WorkerSettings createWorkerSettings() {
    WorkerSettings defaults = WorkerSettings.DEFAULT;
    return new WorkerSettings(
        defaults.tableName(),
        defaults.interval(),
        Objects.requireNonNullElse(threadCount, defaults.threadCount()),
        Objects.requireNonNullElse(temporaryDirectory, defaults.temporaryDirectory()),
        defaults.runsCleanup(),
        getOptions().getEnvironment());
  }

  /** Runs {@code work}, and prints its status periodically until it returns. */
  final <T> T runWithProgress(Supplier<T> work) {
    try (ProgressReporter started = new ProgressReporter(getConsole(), "Working")) {
      reporter = started;
      return work.get();
    }
  }

  private void showProgress(String phase, long completedCount, long totalCount) {
    ProgressReporter current = reporter;
    if (current != null) {
      current.setStatus(phase + ": " + completedCount + " of " + totalCount);
    }
  }

  static String formatTotals(FileTotals totals) {
    return Quantities.formatCount(totals.fileCount(), "file")
        + " with "
        + Quantities.formatCount(totals.rowCount(), "row");
  }
}
