package io.tablelog.spark.read;

import io.tablelog.spark.session.TableVersion;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.expressions.aggregate.Aggregation;
import org.apache.spark.sql.connector.expressions.aggregate.CountStar;
import org.apache.spark.sql.connector.read.LocalScan;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownAggregates;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** Builds a query's scan, or answers an unfiltered COUNT(*) from the snapshot's total. */
public final class QueryScanBuilder extends TablelogScanBuilder
    implements SupportsPushDownAggregates {
  private final long rowCount;
  private boolean countsRows;

  private record CountScan(long rowCount) implements LocalScan {
    @Override
    public StructType readSchema() {
      return new StructType().add("count", DataTypes.LongType, false);
    }

    @Override
    public InternalRow[] rows() {
      return new InternalRow[] {new GenericInternalRow(new Object[] {rowCount})};
    }
  }

  public QueryScanBuilder(TableVersion version, CaseInsensitiveStringMap options) {
    super(
        version.getSchema(),
        (readSchema, conjuncts) -> new QueryScan(version, readSchema, conjuncts, options));
    this.rowCount = version.snapshot().getRowCount();
  }

  @Override
  public boolean supportCompletePushDown(Aggregation aggregation) {
    return aggregation.groupByExpressions().length == 0
        && aggregation.aggregateExpressions().length == 1
        && aggregation.aggregateExpressions()[0] instanceof CountStar;
  }

  /** Spark offers no aggregation while it has a predicate to evaluate. */
  @Override
  public boolean pushAggregation(Aggregation aggregation) {
    countsRows = supportCompletePushDown(aggregation);
    return countsRows;
  }

  @Override
  public Scan build() {
    return countsRows ? new CountScan(rowCount) : super.build();
  }
}
