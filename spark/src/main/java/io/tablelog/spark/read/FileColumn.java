package io.tablelog.spark.read;

import io.tablelog.core.schema.Schema;
import org.apache.spark.sql.connector.catalog.MetadataColumn;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/** The metadata column with the absolute location of a row's data file. */
public record FileColumn(String name) implements MetadataColumn {
  /** Returns the column "_file", with more leading underscores while that name is in use. */
  public static FileColumn forSchema(Schema schema) {
    String name = "_file";
    while (schema.findField(name).isPresent()) {
      name = "_" + name;
    }
    return new FileColumn(name);
  }

  @Override
  public DataType dataType() {
    return DataTypes.StringType;
  }

  @Override
  public boolean isNullable() {
    return false;
  }
}
