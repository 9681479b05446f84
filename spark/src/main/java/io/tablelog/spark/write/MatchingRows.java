package io.tablelog.spark.write;

import io.tablelog.client.Transaction;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.jobs.FileGroups;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.TableVersion;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Not;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.functions;

/** Replaces the rows that match any condition. A file that also holds other rows is rewritten. */
final class MatchingRows implements Replacement {
  private final TableVersion target;
  private final RowCondition condition;
  private final List<DataFile> removedFiles = new ArrayList<>();

  MatchingRows(TableVersion target, RowCondition condition) {
    this.target = target;
    this.condition = condition;
  }

  @Override
  public void addReads(ReadSet reads) {
    reads.addRead(target, getScope());
  }

  @Override
  public Predicate getScope() {
    return condition.convertConservatively(target.getCommittedSchema());
  }

  @Override
  public List<DataFile> copySurvivingRows(RowJobs jobs) {
    BoundPredicate exact =
        condition
            .convertExactly(target.getCommittedSchema())
            .orElse(Predicates.alwaysFalse())
            .bindToSchema(target.getCommittedSchema());
    List<DataFile> undecidedFiles = new ArrayList<>();
    for (DataFile file : target.snapshot().scanFiles(getScope())) {
      (exact.mustMatch(file) ? removedFiles : undecidedFiles).add(file);
    }
    if (undecidedFiles.isEmpty()) {
      return List.of();
    }
    Dataset<Row> matches = filterRows(jobs.readFiles(undecidedFiles, "c"), true);
    List<DataFile> matchedFiles =
        jobs.selectFiles(
            undecidedFiles,
            matches.agg(functions.collect_set(jobs.getFileColumn("c"))).first().getList(0));
    removedFiles.addAll(matchedFiles);
    List<List<DataFile>> groups = FileGroups.packFiles(matchedFiles, RowJobs.MAX_GROUP_BYTES);
    return jobs.writeGroups(groups, filterRows(jobs.readGroups(groups, "c"), false), "c").stream()
        .flatMap(rewrite -> rewrite.outputs().stream())
        .toList();
  }

  private Dataset<Row> filterRows(org.apache.spark.sql.Dataset<Row> rows, boolean matching) {
    LogicalPlan plan = rows.queryExecution().analyzed();
    Expression matches = condition.applyToColumns(Seqs.stream(plan.output()).toList());
    return Dataset.ofRows(
        SparkSession.active(), new Filter(matching ? matches : new Not(matches), plan));
  }

  @Override
  public List<DataFile> findFiles(Transaction transaction, List<DataFile> writtenFiles) {
    return removedFiles;
  }
}
