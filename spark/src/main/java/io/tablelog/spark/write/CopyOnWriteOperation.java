package io.tablelog.spark.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.tablelog.client.BatchId;
import io.tablelog.spark.convert.SparkPredicates;
import io.tablelog.spark.read.FileColumn;
import io.tablelog.spark.read.RewriteScan;
import io.tablelog.spark.read.TablelogScanBuilder;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.connector.expressions.FieldReference;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.RowLevelOperation;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/** A MERGE, UPDATE or DELETE, which replaces the files that hold a matching row. */
public final class CopyOnWriteOperation implements RowLevelOperation {
  private final TableVersion target;
  private final Command command;
  private @Nullable RewriteScan scan;

  public CopyOnWriteOperation(TableVersion target, Command command) {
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
    var predicate = SparkPredicates.convertExactly(target.getSchema(), conjuncts).orElseThrow();
    Optional<BatchId> batch = BatchIds.takeBatchId(Map.of());
    ReadSet reads = ReadSet.createEmpty(target);
    reads.addRead(target, predicate);
    new DriverCommit(target, "delete", reads, new Replacement.MatchingFiles(predicate))
        .commitFiles(List.of(), batch);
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
