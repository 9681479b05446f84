package io.tablelog.spark.read;

import io.tablelog.core.schema.Schema;
import io.tablelog.spark.convert.SparkPredicates;
import io.tablelog.spark.convert.SparkSchemas;
import java.util.Arrays;
import java.util.function.BiFunction;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.connector.read.SupportsPushDownV2Filters;
import org.apache.spark.sql.types.StructType;

/**
 * Collects the columns and predicates of a scan. Spark evaluates all predicates again on the rows.
 */
public class TablelogScanBuilder
    implements SupportsPushDownV2Filters, SupportsPushDownRequiredColumns {
  private final Schema schema;
  private final BiFunction<StructType, Predicate[], Scan> createScan;
  private StructType readSchema;
  private Predicate[] predicates = {};

  public TablelogScanBuilder(Schema schema, BiFunction<StructType, Predicate[], Scan> createScan) {
    this.schema = schema;
    this.createScan = createScan;
    this.readSchema = SparkSchemas.toSparkSchema(schema.getFields());
  }

  @Override
  public Predicate[] pushPredicates(Predicate[] conjuncts) {
    predicates = conjuncts;
    return conjuncts;
  }

  @Override
  public Predicate[] pushedPredicates() {
    return Arrays.stream(predicates)
        .filter(predicate -> SparkPredicates.convertExactly(schema, predicate).isPresent())
        .toArray(Predicate[]::new);
  }

  @Override
  public void pruneColumns(StructType requiredSchema) {
    readSchema = requiredSchema;
  }

  @Override
  public Scan build() {
    return createScan.apply(readSchema, predicates);
  }
}
