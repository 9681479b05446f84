package io.tablelog.planner.task;

import io.tablelog.core.file.DataFile;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.source.RowBlock;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/** Writes the rows that the NOT MATCHED clauses insert. */
public final class InsertTask {
  /** New files, and the source indexes of their rows. */
  public record Result(List<DataFile> files, List<OutputSegment> segments)
      implements Serializable {}

  private InsertTask() {}

  /** Inserts {@code sourceRows}, which are ordered by source index. */
  public static Result insertRows(StatementPlan plan, RowBlock sourceRows) {
    RowEngine.InsertEvaluator evaluator = plan.engine().createInsertEvaluator();
    List<OutputSegment> segments = new ArrayList<>();
    try (RowOutput output = new RowOutput(plan, false)) {
      output.startOrigins(segments);
      for (int ordinal = 0; ordinal < sourceRows.getRowCount(); ordinal++) {
        if (evaluator.evaluateClauses(sourceRows.getRow(ordinal), output.getBatch())) {
          output.finishRow(sourceRows.getSourceIndex(ordinal), RowOutput.NO_ROW_ID);
        }
      }
      return new Result(output.finishFiles(), segments);
    }
  }
}
