package io.tablelog.spark.parquet;

import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetInputFormat;
import org.apache.spark.sql.internal.SQLConf;

/**
 * The settings of Spark's Parquet code. They are fixed, so that no session can change the format.
 */
final class ParquetConfigurations {
  private ParquetConfigurations() {}

  static Configuration createConfiguration() {
    Configuration configuration = new Configuration(false);
    configuration.setBoolean(SQLConf.CASE_SENSITIVE().key(), true);
    configuration.setBoolean(SQLConf.PARQUET_BINARY_AS_STRING().key(), false);
    configuration.setBoolean(SQLConf.PARQUET_INT96_AS_TIMESTAMP().key(), true);
    configuration.setBoolean(SQLConf.PARQUET_INFER_TIMESTAMP_NTZ_ENABLED().key(), true);
    configuration.setBoolean(SQLConf.LEGACY_PARQUET_NANOS_AS_LONG().key(), false);
    configuration.setBoolean(SQLConf.PARQUET_FIELD_ID_READ_ENABLED().key(), false);
    configuration.setBoolean(ParquetInputFormat.HADOOP_VECTORED_IO_ENABLED, true);
    configuration.setBoolean(ParquetInputFormat.PAGE_VERIFY_CHECKSUM_ENABLED, true);
    return configuration;
  }
}
