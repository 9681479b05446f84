package io.tablelog.differential.run;

import java.util.List;
import org.apache.spark.sql.types.StructType;

/** Everything about a table that must be equal on both engines. */
public record TableState(StructType schema, List<String> partitionColumns, List<String> rows) {
  static final TableState ABSENT = new TableState(new StructType(), List.of(), List.of());

  /** Returns the names, types, NOT NULL constraints, comments and partitioning. */
  String formatDefinition() {
    return "(%s) PARTITIONED BY %s".formatted(schema.toDDL(), partitionColumns);
  }
}
