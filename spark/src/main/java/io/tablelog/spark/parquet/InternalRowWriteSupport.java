package io.tablelog.spark.parquet;

import io.tablelog.core.schema.Schema;
import io.tablelog.jobs.parquet.MessageTypes;
import io.tablelog.spark.convert.SparkSchemas;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.conf.ParquetConfiguration;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.datasources.parquet.ParquetWriteSupport;
import org.apache.spark.sql.internal.SQLConf;

/**
 * Writes rows with Spark's encoder under the table's Parquet schema, which also has field ids for
 * list elements and map entries.
 */
public final class InternalRowWriteSupport extends WriteSupport<InternalRow> {
  private final Schema schema;
  private final ParquetWriteSupport delegate;

  public InternalRowWriteSupport(Schema schema) {
    this.schema = schema;
    // The constructor reads the calendar from the session; tables are always proleptic Gregorian.
    SQLConf settings = new SQLConf();
    settings.setConfString(SQLConf.PARQUET_REBASE_MODE_IN_WRITE().key(), "CORRECTED");
    this.delegate = SQLConf.withExistingConf(settings, ParquetWriteSupport::new);
  }

  @Override
  @SuppressWarnings("deprecation") // The only abstract overload.
  public WriteContext init(Configuration ignored) {
    return initializeDelegate();
  }

  @Override
  public WriteContext init(ParquetConfiguration ignored) {
    return initializeDelegate();
  }

  private WriteContext initializeDelegate() {
    Configuration configuration = ParquetConfigurations.createConfiguration();
    ParquetWriteSupport.setSchema(SparkSchemas.toSparkSchema(schema.getFields()), configuration);
    delegate.init(configuration);
    return new WriteContext(MessageTypes.convertSchema(schema), Map.of());
  }

  @Override
  public void prepareForWrite(RecordConsumer consumer) {
    delegate.prepareForWrite(consumer);
  }

  @Override
  public void write(InternalRow row) {
    delegate.write(row);
  }
}
