package io.tablelog.conformance;

import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.Type;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import scala.jdk.javaapi.CollectionConverters;

/** Spark with the Tablelog catalog and default settings. */
record SparkConnector(SparkSession session) implements TableWriter, SqlReader {
  private static final Rows.Representation REPRESENTATION =
      new Rows.Representation(
          values -> RowFactory.create(values.toArray()),
          (type, elements) -> elements,
          entries -> entries);

  static SparkConnector startSpark(Path warehouse) {
    return new SparkConnector(
        SparkSession.builder()
            .master("local[2]")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.driver.bindAddress", "127.0.0.1")
            .config("spark.ui.enabled", false)
            .config("spark.sql.artifact.isolation.enabled", false)
            .config("spark.sql.datetime.java8API.enabled", true)
            .config("spark.sql.shuffle.partitions", 2)
            .config("spark.sql.session.timeZone", "UTC")
            .config("spark.sql.warehouse.dir", warehouse.resolveSibling("spark").toString())
            .config("spark.sql.catalog.lake", "io.tablelog.spark.TablelogCatalog")
            .config("spark.sql.catalog.lake.warehouse", warehouse.toString())
            .config("spark.sql.defaultCatalog", "lake")
            .getOrCreate());
  }

  @Override
  public void appendRows(Table table, List<List<Object>> rows) throws Exception {
    createFrame(table, rows).writeTo(table.getName()).append();
  }

  /** Writes a Hive-partitioned directory with Spark's own Parquet writer. */
  void writeDirectory(Table table, List<List<Object>> rows, Path directory) {
    createFrame(table, rows)
        .write()
        .partitionBy(
            table
                .getDefinition()
                .getPartitionSpec()
                .listIdentityColumns(table.getDefinition().getSchema())
                .stream()
                .map(Field::name)
                .toArray(String[]::new))
        .parquet(directory.toString());
  }

  private Dataset<Row> createFrame(Table table, List<List<Object>> rows) {
    List<Field> columns = Engines.getColumns(table);
    return session.createDataFrame(
        rows.stream().map(row -> (Row) REPRESENTATION.encodeRow(columns, row)).toList(),
        session.table(table.getName()).schema());
  }

  @Override
  public List<List<Object>> runQuery(String sql, List<Field> columns) {
    return session.sql(sql).collectAsList().stream().map(row -> decodeRow(columns, row)).toList();
  }

  private static List<Object> decodeRow(List<Field> fields, Row row) {
    return Rows.mapFields(fields, index -> decodeValue(fields.get(index).type(), row.get(index)));
  }

  private static Object decodeValue(Type type, Object value) {
    if (value instanceof scala.collection.Seq<?> elements) {
      return Rows.mapElements(
          (ListType) type, CollectionConverters.asJava(elements), SparkConnector::decodeValue);
    } else if (value instanceof scala.collection.Map<?, ?> entries) {
      return Rows.mapEntries(
          (MapType) type, CollectionConverters.asJava(entries), SparkConnector::decodeValue);
    }
    return value instanceof Row struct
        ? Rows.createStruct(type.getChildren(), decodeRow(type.getChildren(), struct))
        : value;
  }

  @Override
  public String toString() {
    return "Spark";
  }
}
