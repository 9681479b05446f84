package io.tablelog.cli.rows;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tablelog.cli.framework.Quantities;
import io.tablelog.cli.table.BatchOptions;
import io.tablelog.cli.table.RowCountsView;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.FileTotals;
import io.tablelog.client.Table;
import io.tablelog.core.file.RowCounts;
import io.tablelog.data.DataEngine;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A subcommand that makes one commit, exactly once. */
abstract class JobCommand extends EngineCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
  private String tableName;

  @Mixin private final BatchOptions batchOptions = new BatchOptions();

  abstract Job createJob(DataEngine engine, Table table);

  Job prepareJob(Catalog catalog, DataEngine engine, String name) {
    return createJob(engine, catalog.loadTable(name));
  }

  Optional<BatchId> chooseBatch(BatchOptions options) {
    return options.requireChoice();
  }

  /** Returns how to get back the effect of the batch of {@code version}, which a restore undid. */
  String describeUndoneRemedy(long version) {
    return "pass a new --batch to apply it again";
  }

  @Override
  protected final void validateArguments() {
    var unused = chooseBatch(batchOptions);
  }

  @Override
  final void runWithEngine(Catalog catalog, DataEngine engine) {
    JobResult result =
        runWithProgress(
            () -> {
              Job job = prepareJob(catalog, engine, tableName);
              return chooseBatch(batchOptions)
                  .map(job::commitBatch)
                  .orElseGet(job::commitWithoutBatchId);
            });

    if (result.undone()) {
      getConsole()
          .printMessage(
              "warning: a restore undid this batch; " + describeUndoneRemedy(result.version()));
    }
    long ignoredRowCount = result.rowCounts().map(RowCounts::ignoredRowCount).orElse(0L);
    if (ignoredRowCount > 0) {
      getConsole()
          .printMessage(
              "warning: changes were ignored, wholly or in a sequence group, because the table has newer values: ignored_row_count="
                  + ignoredRowCount);
    }
    printResult(
        new ResultView(
            result.version(),
            result.duplicate(),
            result.undone(),
            result.added(),
            result.removed(),
            result.roundCount(),
            RowCountsView.describeCounts(result.rowCounts())),
        result.duplicate()
            ? "Already committed as version " + result.version() + "; nothing changed."
            : "Committed version " + result.version() + formatChanges(result) + ".");
  }

  private String formatChanges(JobResult result) {
    RowCounts counts = result.rowCounts().orElse(null);
    if (counts == null) {
      return "";
    }
    return result.removed().fileCount() == 0
            && counts.equals(RowCounts.ofInserts(result.added().rowCount()))
        ? ": added " + formatTotals(result.added())
        : ": %s inserted, %s updated, %s deleted"
            .formatted(
                Quantities.formatCount(counts.insertedRowCount(), "row"),
                counts.updatedRowCount(),
                counts.deletedRowCount());
  }

  private record ResultView(
      long version,
      boolean duplicate,
      boolean undone,
      FileTotals added,
      FileTotals removed,
      int roundCount,
      @JsonUnwrapped RowCountsView rowCounts) {}
}
