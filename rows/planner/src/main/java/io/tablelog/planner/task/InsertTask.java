package io.tablelog.planner.task;

import io.tablelog.core.file.DataFile;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.source.RowBlock;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Writes the rows that the NOT MATCHED clauses insert. */
public final class InsertTask {
  /** New files, and the source indexes of their rows. */
  public record Result(List<DataFile> files, List<OutputSegment> segments)
      implements Serializable {}

  private InsertTask() {}

  /** Inserts {@code sourceRows}, which are ordered by source index. */
  public static Result insertRows(StatementPlan plan, RowBlock sourceRows) {
    RowEngine.InsertEvaluator evaluator = plan.engine().createInsertEvaluator();
    List<List<OutputSegment>> segmentsByCopy = new ArrayList<>();
    try (RowOutput output = new RowOutput(plan, false)) {
      // The origins of a segment are distinct, so each copy of a row needs its own pass.
      int[] ordinals = IntStream.range(0, sourceRows.getRowCount()).toArray();
      while (ordinals.length > 0) {
        int copyIndex = segmentsByCopy.size();
        ordinals =
            Arrays.stream(ordinals)
                .filter(
                    ordinal -> plan.getCopyCount(sourceRows.getSourceIndex(ordinal)) > copyIndex)
                .toArray();
        segmentsByCopy.add(new ArrayList<>());
        output.startOrigins(segmentsByCopy.get(copyIndex));
        for (int ordinal : ordinals) {
          if (evaluator.evaluateClauses(sourceRows.getRow(ordinal), output.getBatch())) {
            output.finishRow(sourceRows.getSourceIndex(ordinal), RowOutput.NO_ROW_ID);
          }
        }
      }
      List<DataFile> files = output.finishFiles();
      return new Result(files, segmentsByCopy.stream().flatMap(List::stream).toList());
    }
  }
}
