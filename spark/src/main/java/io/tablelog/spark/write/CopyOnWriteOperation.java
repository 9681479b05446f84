package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.tablelog.client.BatchId;
import io.tablelog.spark.convert.SparkPredicates;
import io.tablelog.spark.read.FileColumn;
import io.tablelog.spark.read.MaterializedQuery;
import io.tablelog.spark.read.RewriteScan;
import io.tablelog.spark.read.TablelogScanBuilder;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.MergeRows;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.connector.expressions.FieldReference;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.RowLevelOperation;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;
import scala.runtime.BoxedUnit;

/** A MERGE, UPDATE or DELETE, which replaces the files that hold a matching row. */
public final class CopyOnWriteOperation implements RowLevelOperation {
  private final TableVersion target;
  private final Command command;
  private @Nullable RewriteScan scan;

  public CopyOnWriteOperation(TableVersion target, Command command) {
    checkArgument(
        command != Command.MERGE
            || !WriteOptions.mergesSchemaByDefault()
            || SchemaEvolution.hasAnalyzerRule(),
        "Schema evolution by a session setting requires the connector's jar when Spark starts; unset it, and use MERGE WITH SCHEMA EVOLUTION");
    this.target = target;
    this.command = command;
  }

  /** Returns whether the rows that match {@code conjuncts} are exactly the rows of some files. */
  public static boolean selectsWholeFiles(TableVersion target, Predicate[] conjuncts) {
    return SparkPredicates.convertExactly(target.getSchema(), conjuncts)
        .filter(
            predicate ->
                Iterables.all(
                    target.snapshot().iterateFiles(predicate),
                    predicate.bindToSchema(target.getSchema())::mustMatch))
        .isPresent();
  }

  /** Deletes rows for which {@link #selectsWholeFiles} holds, without reading them. */
  public static void deleteWholeFiles(TableVersion target, Predicate[] conjuncts) {
    WriteOptions.checkSessionSettings();
    var predicate = SparkPredicates.convertExactly(target.getSchema(), conjuncts).orElseThrow();
    Optional<BatchId> batch = BatchIds.takeBatchId(Map.of());
    ReadSet reads = ReadSet.createEmpty(target);
    reads.addRead(target, predicate);
    new DriverCommit(target, "delete", reads, new Replacement.MatchingFiles(predicate))
        .commitFiles(List.of(), batch);
  }

  /**
   * Ensures that the running statement does not evaluate a source twice with different results.
   * Sources are not materialized if they are correlated, or if the session lacks the extension.
   */
  static void prepareSources(RewriteScan scan) {
    var statement =
        (ReplaceData)
            DriverResources.getCurrent()
                .findExecution()
                .orElseThrow()
                .analyzed()
                .find(ReplaceData.class::isInstance)
                .get();
    checkCardinalityIsVerified(statement);
    if (!statement.groupFilterCondition().forall(RepeatableQueries::hasOnlyRepeatableSubqueries)) {
      // Spark plans such an UPDATE as the union of its matching and its other rows.
      checkArgument(
          statement.operation().command() != Command.UPDATE,
          "Spark would evaluate a subquery of this UPDATE twice, and its rows may differ; store them in a table first, or use MERGE");
      scan.disableRuntimeFilter();
    }
    statement.foreachWithSubqueries(
        node -> {
          if (node instanceof DataSourceV2Relation relation
              && relation.table() instanceof MaterializedQuery source) {
            source.materializeRows();
          }
          return BoxedUnit.UNIT;
        });
  }

  /** Refuses a MERGE that would copy a target row once for each matching source row. */
  private static void checkCardinalityIsVerified(ReplaceData statement) {
    checkArgument(
        !statement.exists(
            node ->
                node instanceof MergeRows merge
                    && !merge.checkCardinality()
                    && merge.matchedInstructions().head() instanceof MergeRows.Keep),
        "Unless Spark starts with the connector's jar, a MERGE with NOT MATCHED BY SOURCE requires a MATCHED clause; add WHEN MATCHED AND false THEN DELETE");
  }

  @Override
  public Command command() {
    return command;
  }

  @Override
  public NamedReference[] requiredMetadataAttributes() {
    return new NamedReference[] {
      FieldReference.column(FileColumn.forSchema(target.getSchema()).name())
    };
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
    return new TablelogScanBuilder(target.getSchema()) {
      @Override
      public Scan build() {
        RewriteScan built = new RewriteScan(target, getReadSchema(), getPredicates());
        scan = built;
        return built;
      }
    };
  }

  @Override
  public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
    return new WriteBuilder() {
      @Override
      public Write build() {
        return new TablelogWrite(
            target,
            info,
            command.name().toLowerCase(Locale.ROOT),
            () ->
                Optional.of(
                    new Replacement.ScannedFiles(
                        requireNonNull(
                            scan, "Spark planned a row-level operation without its scan"))));
      }
    };
  }
}
