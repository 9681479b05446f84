package io.tablelog.spark.read;

import io.tablelog.core.schema.Schema;
import io.tablelog.spark.convert.SparkPredicates;
import io.tablelog.spark.convert.SparkSchemas;
import java.util.Arrays;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.connector.read.SupportsPushDownV2Filters;
import org.apache.spark.sql.types.StructType;

/** Collects the columns and predicates of a scan, and leaves their evaluation on rows to Spark. */
public abstract class TablelogScanBuilder
    implements SupportsPushDownV2Filters, SupportsPushDownRequiredColumns {
  private final Schema schema;
  private StructType readSchema;
  private Predicate[] predicates = {};

  protected TablelogScanBuilder(Schema schema) {
    this.schema = schema;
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

  protected final StructType getReadSchema() {
    return readSchema;
  }

  protected final Predicate[] getPredicates() {
    return predicates;
  }
}
