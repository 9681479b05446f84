package io.tablelog.spark;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SQLContext;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.V1Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.sources.BaseRelation;
import org.apache.spark.sql.sources.InsertableRelation;
import org.apache.spark.sql.sources.RelationProvider;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.collection.immutable.Map;

/** Tables that receive their input as a DataFrame, as those of JDBC and Delta Lake do. */
public final class V1Tables implements RelationProvider {
  static final List<Long> INSERTED_IDS = new CopyOnWriteArrayList<>();

  @Override
  public BaseRelation createRelation(SQLContext context, Map<String, String> options) {
    return new Relation(context);
  }

  private static void insertRows(Dataset<Row> rows, boolean overwrite) {
    rows.collectAsList().forEach(row -> INSERTED_IDS.add(row.getLong(0)));
  }

  private static final class Relation extends BaseRelation implements InsertableRelation {
    private final SQLContext context;

    Relation(SQLContext context) {
      this.context = context;
    }

    @Override
    public SQLContext sqlContext() {
      return context;
    }

    @Override
    public StructType schema() {
      return new StructType().add("id", DataTypes.LongType);
    }

    @Override
    public void insert(Dataset<Row> rows, boolean overwrite) {
      insertRows(rows, overwrite);
    }
  }

  private static final class FallbackTable implements SupportsWrite {
    @Override
    public String name() {
      return "fallback";
    }

    @Override
    public Column[] columns() {
      return new Column[] {Column.create("id", DataTypes.LongType)};
    }

    @Override
    public Set<TableCapability> capabilities() {
      return Set.of(TableCapability.V1_BATCH_WRITE);
    }

    @Override
    public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
      return new WriteBuilder() {
        @Override
        public V1Write build() {
          return () -> V1Tables::insertRows;
        }
      };
    }
  }

  /** A catalog in which every name is a table with a V1 write. */
  public static final class FallbackCatalog implements TableCatalog {
    @Override
    public void initialize(String name, CaseInsensitiveStringMap options) {}

    @Override
    public String name() {
      return "fallback";
    }

    @Override
    public Table loadTable(Identifier identifier) {
      return new FallbackTable();
    }

    @Override
    public Identifier[] listTables(String[] namespace) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Table alterTable(Identifier identifier, TableChange... changes) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean dropTable(Identifier identifier) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void renameTable(Identifier from, Identifier to) {
      throw new UnsupportedOperationException();
    }
  }
}
