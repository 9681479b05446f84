package io.tablelog.spark.extension;

import io.tablelog.spark.session.SparkVersions;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SQLContext;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.execution.streaming.Sink;
import org.apache.spark.sql.execution.streaming.Source;
import org.apache.spark.sql.sources.BaseRelation;
import org.apache.spark.sql.sources.CreatableRelationProvider;
import org.apache.spark.sql.sources.DataSourceRegister;
import org.apache.spark.sql.sources.RelationProvider;
import org.apache.spark.sql.sources.StreamSinkProvider;
import org.apache.spark.sql.sources.StreamSourceProvider;
import org.apache.spark.sql.streaming.OutputMode;
import org.apache.spark.sql.types.StructType;
import scala.Option;
import scala.Tuple2;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;

/**
 * Takes the format name {@code tablelog} on an unsupported Spark version, and refuses every use.
 * Spark loads this service for any format, so it may use only interfaces that Spark 3 has. It is a
 * V1 source, because Spark 3 would create a session table of a V2 source without calling it.
 */
public final class UnsupportedVersionFormat
    implements DataSourceRegister,
        RelationProvider,
        CreatableRelationProvider,
        StreamSourceProvider,
        StreamSinkProvider {
  @Override
  public String shortName() {
    return SparkVersions.isSupported() ? getClass().getName() : "tablelog";
  }

  @Override
  public BaseRelation createRelation(SQLContext context, Map<String, String> options) {
    throw SparkVersions.createUnsupportedError();
  }

  @Override
  public BaseRelation createRelation(
      SQLContext context, SaveMode mode, Map<String, String> options, Dataset<Row> rows) {
    throw SparkVersions.createUnsupportedError();
  }

  @Override
  public Tuple2<String, StructType> sourceSchema(
      SQLContext context, Option<StructType> schema, String format, Map<String, String> options) {
    throw SparkVersions.createUnsupportedError();
  }

  @Override
  public Source createSource(
      SQLContext context,
      String metadataPath,
      Option<StructType> schema,
      String format,
      Map<String, String> options) {
    throw SparkVersions.createUnsupportedError();
  }

  @Override
  public Sink createSink(
      SQLContext context, Map<String, String> options, Seq<String> partitioning, OutputMode mode) {
    throw SparkVersions.createUnsupportedError();
  }

  /** The same method with its signature in Scala 2.12. */
  @SuppressWarnings("DoNotCallSuggester")
  public Sink createSink(
      SQLContext context,
      Map<String, String> options,
      scala.collection.Seq<String> partitioning,
      OutputMode mode) {
    throw SparkVersions.createUnsupportedError();
  }
}
