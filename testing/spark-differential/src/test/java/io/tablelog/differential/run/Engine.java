package io.tablelog.differential.run;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.connector.catalog.CatalogManager;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCatalog;

/** A Spark session in which unqualified table names refer to new tables of one format. */
public abstract class Engine {
  private final SparkSession session;
  private final Path directory;
  private final String provider;

  Engine(SparkSession session, Path directory, String provider) {
    this.session = session;
    this.directory = directory;
    this.provider = provider;
    // Spark substitutes ${provider} in SQL text.
    session.conf().set("provider", provider);
  }

  /** Returns the session, and makes it the active one of this thread. */
  public SparkSession getSession() {
    SparkSession.setActiveSession(session);
    return session;
  }

  /** Returns this engine's own location for a checkpoint or an input directory. */
  public Path resolvePath(String name) {
    return directory.resolve(name);
  }

  public String getProvider() {
    return provider;
  }

  /** Returns the latest version of {@code table}, or -1 if it does not exist. */
  public abstract long getVersion(String table);

  Optional<Table> findTable(String table) {
    CatalogManager catalogs = getSession().sessionState().catalogManager();
    try {
      return Optional.of(
          ((TableCatalog) catalogs.currentCatalog())
              .loadTable(Identifier.of(catalogs.currentNamespace(), table)));
    } catch (NoSuchTableException e) {
      return Optional.empty();
    }
  }

  TableState readState(String tableName) {
    Optional<Table> table = findTable(tableName);
    if (table.isEmpty()) {
      return TableState.ABSENT;
    }
    Dataset<Row> rows = getSession().table(tableName);
    return new TableState(
        rows.schema(),
        Arrays.stream(table.get().partitioning())
            .map(transform -> transform.references()[0].fieldNames()[0])
            .toList(),
        Rows.collectRows(rows));
  }
}
