package io.tablelog.cli.rows;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.cli.framework.Quantities;
import io.tablelog.cli.table.DialectOption;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitRefusedException;
import io.tablelog.client.Table;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.unit.Units;
import io.tablelog.data.DataEngine;
import io.tablelog.data.sql.SqlDialect;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionResult;
import io.tablelog.jobs.compaction.Compactor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code compact} subcommand. */
@Command(
    name = "compact",
    description = "Combine small files. Rows stay the same, and no append is refused.",
    footer = {
      "  tablelog compact tags",
      "  tablelog compact tags --sort-by id --all --where \"tag = 'vip'\"",
      "  tablelog compact tags --continuous --interval 1m"
    })
public final class CompactCommand extends EngineCommand {
  private static final Duration DEFAULT_INTERVAL = Duration.ofSeconds(30);

  @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
  private String tableName;

  @Option(
      names = "--where",
      paramLabel = "SQL",
      description = "Only files that may have such rows.")
  private @Nullable String condition;

  @Mixin private final DialectOption dialect = new DialectOption();

  @Option(
      names = "--target-size",
      paramLabel = "SIZE",
      description = "Of each new file (default: the table's target-file-size, or 128MiB).")
  private @Nullable String targetSize;

  @Option(
      names = "--sort-by",
      split = ",",
      paramLabel = "COLUMN",
      description = "The order of rows in new files.")
  private List<String> sortColumns = new ArrayList<>();

  @Option(names = "--all", description = "Rewrite files of any size, for example to sort them.")
  private boolean rewriteAll;

  @Option(
      names = "--continuous",
      description = "Run until stopped, and print each pass that commits on stderr.")
  private boolean continuous;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      description = "Between continuous passes (default: 30s).")
  private @Nullable Duration interval;

  @Override
  SqlDialect getDialect() {
    return dialect.getDialect();
  }

  @Override
  protected void validateArguments() {
    checkArgument(interval == null || continuous, "--interval requires --continuous");
    checkArgument(!getInterval().isZero(), "--interval must be positive");
    var unused = getCompactionOptions();
  }

  @Override
  void runWithEngine(Catalog catalog, DataEngine engine) throws InterruptedException {
    Compactor compactor =
        continuous ? awaitCompactor(catalog, engine) : createCompactor(catalog, engine);
    try {
      runCompactor(compactor);
    } catch (CommitRefusedException
        | IllegalArgumentException
        | TableNotFoundException
        | VersionUnavailableException e) {
      // The exit codes of these exceptions state that nothing was committed.
      if (compactor.hasCommitted()) {
        throw new IllegalStateException(
            "Compaction of table %s failed after earlier commits: %s"
                .formatted(tableName, e.getMessage()),
            e);
      }
      throw e;
    }
  }

  private void runCompactor(Compactor compactor) throws InterruptedException {
    if (continuous) {
      compactor.runContinuously(
          getInterval(),
          result -> {
            if (result.commitCount() > 0) {
              getConsole().printMessage(describeResult(result));
            }
          });
    } else {
      CompactionResult result =
          runWithProgress(() -> compactor.runPass(Compactor.DEFAULT_BUSY_TIMEOUT));
      printResult(result, describeResult(result));
    }
  }

  private Duration getInterval() {
    return Objects.requireNonNullElse(interval, DEFAULT_INTERVAL);
  }

  private CompactionOptions getCompactionOptions() {
    CompactionOptions options =
        CompactionOptions.DEFAULT
            .withSortColumns(sortColumns.stream().map(String::strip).toList())
            .withRewriteAll(rewriteAll);
    return targetSize == null
        ? options
        : options.withTargetByteCount(Units.parseByteCount(targetSize));
  }

  private Compactor createCompactor(Catalog catalog, DataEngine engine) {
    Table table = catalog.loadTable(tableName);
    Compactor compactor = engine.createCompactor(table, getCompactionOptions());
    String text = condition;
    if (text != null) {
      compactor.setFilterFactory(schema -> engine.parsePredicate(schema, text));
    }
    return compactor;
  }

  private Compactor awaitCompactor(Catalog catalog, DataEngine engine) throws InterruptedException {
    while (true) {
      try {
        return createCompactor(catalog, engine);
      } catch (TableUnavailableException e) {
        getConsole()
            .printMessage("warning: waiting for table " + tableName + ": " + e.getMessage());
      }
      Thread.sleep(getInterval().toMillis());
    }
  }

  private static String describeResult(CompactionResult result) {
    String summary =
        result.commitCount() == 0
            ? "No files were compacted."
            : "Committed version %s: replaced %s with %s."
                .formatted(
                    result.version(),
                    Quantities.formatCount(result.removed().fileCount(), "file"),
                    Quantities.formatCount(result.added().fileCount(), "file"));
    return result.deferredPartitionCount() == 0
        ? summary
        : summary
            + " Skipped "
            + Quantities.formatCount(result.deferredPartitionCount(), "partition")
            + " in use by other jobs.";
  }
}
