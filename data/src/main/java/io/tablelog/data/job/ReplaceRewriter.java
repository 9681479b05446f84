package io.tablelog.data.job;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Schema;
import io.tablelog.data.file.LocalFiles;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.sql.Condition;
import io.tablelog.data.staging.InputRows;
import io.tablelog.jobs.rewrite.FileRewrite;
import io.tablelog.jobs.rewrite.Rewriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Deletes the rows that satisfy a condition, and optionally inserts others that satisfy it. */
final class ReplaceRewriter implements Rewriter {
  private final RewriteContext context;
  private final Condition condition;
  private final BoundPredicate certainlyDeleted;
  private final List<DataFile> insertedFiles;

  ReplaceRewriter(RewriteContext context, String conditionText, @Nullable RowSource source) {
    this.context = context;
    Schema schema = context.getDefinition().getSchema();
    context.getSession().freezeClock();
    condition = Condition.parseText(context.getSession(), schema, conditionText);
    certainlyDeleted = condition.subset().bindToSchema(schema);
    if (source == null) {
      insertedFiles = List.of();
    } else {
      InputRows input = new InputRows(context.getSession(), context.getDefinition(), source);
      input.checkReplacement(condition.sql());
      insertedFiles = input.consumeQuery(context.getWriter()::writeRows);
    }
  }

  @Override
  public Predicate getReadPredicate() {
    return condition.superset();
  }

  @Override
  public List<FileRewrite> rewriteFiles(List<DataFile> files) {
    List<FileRewrite> rewrites = new ArrayList<>();
    List<DataFile> candidates = new ArrayList<>();
    for (DataFile file : files) {
      if (certainlyDeleted.mustMatch(file)) {
        rewrites.add(new FileRewrite(List.of(file), List.of()));
      } else {
        candidates.add(file);
      }
    }
    rewrites.addAll(context.processBatches(candidates, this::deleteRows));
    return rewrites;
  }

  private List<FileRewrite> deleteRows(LocalFiles local, List<DataFile> files) {
    List<DataFile> affected =
        context.filterFiles(
            files,
            "SELECT DISTINCT %s FROM (%s) WHERE %s"
                .formatted(
                    RewriteContext.FILE_NUMBER,
                    context.selectNumberedRows(local, files),
                    condition.sql()));
    return context.rewriteFiles(
        local,
        affected,
        (rows, group) -> "FROM (%s) WHERE %s IS NOT TRUE".formatted(rows, condition.sql()));
  }

  @Override
  public List<DataFile> writeInsertedRows() {
    return insertedFiles;
  }
}
