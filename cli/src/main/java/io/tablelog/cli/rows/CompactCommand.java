package io.tablelog.cli.rows;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.cli.framework.Quantities;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.unit.Units;
import io.tablelog.data.DataEngine;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionResult;
import io.tablelog.jobs.compaction.Compactor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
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
  @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
  private String tableName;

  @Option(
      names = "--where",
      paramLabel = "SQL",
      description = "Only files that may have such rows.")
  private String condition = "true";

  @Option(
      names = "--target-size",
      paramLabel = "SIZE",
      description = "Of each new file (default: 128MiB).")
  private String targetSize = Long.toString(CompactionOptions.DEFAULT_TARGET_BYTE_COUNT);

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
  private Duration interval = Duration.ofSeconds(30);

  @Override
  void runWithEngine(Catalog catalog, DataEngine engine) throws InterruptedException {
    Table table = catalog.loadTable(tableName);
    Predicate filter = engine.parsePredicate(table.getDefinition().getSchema(), condition);
    Compactor compactor =
        engine.createCompactor(
            table,
            new CompactionOptions(
                filter, Units.parseByteCount(targetSize), sortColumns, rewriteAll));
    if (continuous) {
      checkArgument(!interval.isZero(), "--interval must be positive");
      compactor.runContinuously(
          interval,
          result -> {
            if (result.commitCount() > 0) {
              getConsole().printMessage(describeResult(result));
            }
          });
    } else {
      CompactionResult result = runWithProgress(compactor::runPass);
      printResult(result, describeResult(result));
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
