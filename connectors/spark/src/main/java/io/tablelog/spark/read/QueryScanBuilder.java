package io.tablelog.spark.read;

import static io.tablelog.spark.session.Interrupts.callInterruptibly;

import com.google.common.base.Suppliers;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Schema;
import io.tablelog.spark.convert.SparkPredicates;
import io.tablelog.spark.session.TableVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.expressions.aggregate.Aggregation;
import org.apache.spark.sql.connector.expressions.aggregate.CountStar;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.LocalScan;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownAggregates;
import org.apache.spark.sql.connector.read.SupportsPushDownLimit;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * Builds a query's scan. Spark offers a limit or an aggregation only when it has no predicate left
 * to evaluate, so every row of the planned files then matches.
 */
public final class QueryScanBuilder extends TablelogScanBuilder
    implements SupportsPushDownAggregates, SupportsPushDownLimit {
  /**
   * A smaller result may be the dimension side of a join. Spark prunes the other side's partitions
   * at run time only if a filter remains on this side.
   */
  private static final long MIN_UNFILTERED_ROW_COUNT = 100_000;

  /** One task reads a pushed limit, so a larger one is left to Spark. */
  private static final int MAX_LIMIT = 100_000;

  private final TableVersion version;
  private final CaseInsensitiveStringMap options;
  private final Supplier<List<DataFile>> files;
  private OptionalInt limit = OptionalInt.empty();
  private boolean countsRows;

  /**
   * Partial counts, from the log. Spark 4.1 offers both COUNT(*) and COUNT(DISTINCT constant) as
   * {@link CountStar}, and completes them with SUM and SUM(DISTINCT). So the partial counts add up
   * to {@code rowCount}, and the distinct ones to 1, or to 0 without rows.
   */
  public record CountScan(long rowCount, io.tablelog.core.expression.Predicate predicate)
      implements LocalScan {
    @Override
    public StructType readSchema() {
      return new StructType().add("count", DataTypes.LongType, false);
    }

    @Override
    public InternalRow[] rows() {
      long remainder = rowCount - 1;
      LongStream partialCounts =
          rowCount <= 2
              ? LongStream.of(0, Math.min(rowCount, 1), Math.max(remainder, 0))
              : LongStream.of(1, remainder, remainder, -remainder);
      return partialCounts
          .mapToObj(count -> new GenericInternalRow(new Object[] {count}))
          .toArray(InternalRow[]::new);
    }
  }

  public QueryScanBuilder(TableVersion version, CaseInsensitiveStringMap options) {
    super(version.getSchema());
    this.version = version;
    this.options = options;
    this.files =
        Suppliers.memoize(
            () -> callInterruptibly(() -> version.snapshot().scanFiles(convertPredicates())));
  }

  /** Returns the conjuncts that Spark must evaluate: all but those that partitions decide. */
  @Override
  public Predicate[] pushPredicates(Predicate[] conjuncts) {
    return Arrays.stream(super.pushPredicates(conjuncts))
        .filter(conjunct -> !isDecidedByPartitions(conjunct))
        .toArray(Predicate[]::new);
  }

  private boolean isDecidedByPartitions(Predicate conjunct) {
    Schema schema = version.getCommittedSchema();
    return SparkPredicates.convertExactly(schema, conjunct)
        .map(predicate -> predicate.bindToSchema(schema))
        .filter(this::readsOnlyPartitionFields)
        .filter(bound -> files.get().stream().allMatch(bound::mustMatch))
        .filter(bound -> countPlannedRows() >= MIN_UNFILTERED_ROW_COUNT)
        .isPresent();
  }

  private boolean readsOnlyPartitionFields(BoundPredicate predicate) {
    return predicate.getFieldIds().stream()
        .allMatch(version.getDefinition().getPartitioning()::isSourceInAnySpec);
  }

  @Override
  public boolean pushAggregation(Aggregation aggregation) {
    countsRows =
        aggregation.groupByExpressions().length == 0
            && aggregation.aggregateExpressions().length == 1
            && aggregation.aggregateExpressions()[0] instanceof CountStar;
    return countsRows;
  }

  @Override
  public boolean pushLimit(int rowCount) {
    limit = rowCount <= MAX_LIMIT ? OptionalInt.of(rowCount) : OptionalInt.empty();
    return limit.isPresent();
  }

  @Override
  public Scan build() {
    boolean filtered = getPredicates().length > 0;
    if (countsRows) {
      ReadOptions.validateOptions(options.asCaseSensitiveMap());
      return new CountScan(
          filtered ? countPlannedRows() : version.snapshot().getUnrecordedTotals().rowCount(),
          convertPredicates());
    }
    return new QueryScan(
        version,
        getReadSchema(),
        getPredicates(),
        limit,
        options,
        limit.isEmpty()
            ? files
            : () ->
                takeFirstFiles(
                    filtered ? files.get() : version.snapshot().iterateFiles(convertPredicates())));
  }

  private List<DataFile> takeFirstFiles(Iterable<DataFile> candidates) {
    List<DataFile> taken = new ArrayList<>();
    long rowCount = 0;
    for (DataFile file : candidates) {
      taken.add(file);
      rowCount += file.getLiveRowCount();
      if (rowCount >= limit.orElseThrow()) {
        break;
      }
    }
    return taken;
  }

  private long countPlannedRows() {
    return files.get().stream().mapToLong(DataFile::getLiveRowCount).sum();
  }

  private io.tablelog.core.expression.Predicate convertPredicates() {
    return SparkPredicates.convertConservatively(version.getCommittedSchema(), getPredicates());
  }
}
