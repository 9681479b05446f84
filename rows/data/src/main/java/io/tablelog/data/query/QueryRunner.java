package io.tablelog.data.query;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.View;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.engine.Database;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.file.LocalFiles;
import io.tablelog.data.file.ScanScope;
import io.tablelog.data.sql.CatalogReferences;
import io.tablelog.data.sql.SelectStatement;
import io.tablelog.jobs.StorageFailures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs a SELECT statement over views of the files that the log says may match. */
public final class QueryRunner {
  /** The dialect of the views that a query can read. */
  public static final String VIEW_DIALECT = "duckdb";

  private final Session session;
  private final SelectStatement statement;
  private final List<Source> sources = new ArrayList<>();
  private boolean hasDeletedRows;

  private record Source(String relationName, Table table, Snapshot snapshot) {}

  private QueryRunner(
      Session session, Catalog catalog, String sql, Function<Table, Snapshot> snapshotSelector) {
    this.session = session;
    Supplier<List<String>> namespaces = Suppliers.memoize(catalog::listNamespaces);
    Map<String, Table> tables = new HashMap<>();
    this.statement =
        new SelectStatement(
            session,
            sql,
            new CatalogReferences(
                namespace -> namespaces.get().contains(namespace),
                name -> findViewQuery(catalog, name, tables)));
    selectSnapshots(name -> tables.computeIfAbsent(name, catalog::loadTable), snapshotSelector);
  }

  /** Reads each table of the statement at the one version that {@code snapshotSelector} returns. */
  public static QueryResult runQuery(
      Database database, Catalog catalog, String sql, Function<Table, Snapshot> snapshotSelector) {
    Session session = database.openSession();
    try {
      // With late materialization, DuckDB 2.0.0 fails on ORDER BY with LIMIT over file_index.
      session.executeSql("SET late_materialization_max_rows = 0");
      return new QueryRunner(session, catalog, sql, snapshotSelector)
          .readSources(/* firstIndex= */ 0);
    } catch (RuntimeException e) {
      session.close();
      throw e;
    }
  }

  /** Returns the query of view {@code name}, or else adds that table to {@code tables}. */
  private static Optional<String> findViewQuery(
      Catalog catalog, String name, Map<String, Table> tables) {
    try {
      tables.computeIfAbsent(name, catalog::loadTable);
      return Optional.empty();
    } catch (TableNotFoundException absent) {
      View view = catalog.findView(name).orElseThrow(() -> absent);
      checkArgument(
          view.dialect().equals(VIEW_DIALECT),
          "View %s has dialect=%s, whose SQL may mean something else in dialect=%s; query it with that engine",
          name,
          view.dialect(),
          VIEW_DIALECT);
      return Optional.of(view.sql());
    }
  }

  private void selectSnapshots(
      Function<String, Table> loadTable, Function<Table, Snapshot> snapshotSelector) {
    Map<String, String> viewNames = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Map<Table, Snapshot> snapshots = new HashMap<>();
    for (String name : statement.getTableNames()) {
      findTable(loadTable, name)
          .ifPresent(
              table -> {
                String otherName = viewNames.put(name, table.getName());
                checkArgument(
                    otherName == null,
                    "One query cannot read the tables %s and %s, because SQL ignores the letter case of names",
                    otherName,
                    table.getName());
                sources.add(
                    new Source(name, table, snapshots.computeIfAbsent(table, snapshotSelector)));
              });
    }
  }

  private Optional<Table> findTable(Function<String, Table> loadTable, String name) {
    try {
      // DuckDB reads a name such as 'keys.csv' as a file.
      return CatalogReferences.findCatalogName(name).map(loadTable);
    } catch (TableNotFoundException e) {
      if (statement.definesSubquery(name)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Runs the statement, and explains a failure by the expiry of a source from that index on. */
  private QueryResult readSources(int firstIndex) {
    if (firstIndex == sources.size()) {
      return runStatement(/* copiesLiveRows= */ false);
    }
    Source source = sources.get(firstIndex);
    return StorageFailures.readVersion(
        source.table(), source.snapshot().getVersion(), () -> readSources(firstIndex + 1));
  }

  private QueryResult runStatement(boolean copiesLiveRows) {
    session.freezeClock();
    List<QueryResult.Scan> scans = new ArrayList<>();
    List<LocalFiles> downloads = new ArrayList<>();
    for (Source source : sources) {
      scans.add(createView(source, copiesLiveRows, downloads));
    }
    // Within the statement, a column that a view's table has lost could bind to an outer table.
    for (String query : statement.getViewQueries()) {
      var unused = session.describeQuery("FROM query(" + Sql.quoteText(query) + ")");
    }
    // Binding evaluates no row, so its errors are final.
    Map<String, String> types =
        session.describeQuery("FROM query(" + Sql.quoteText(statement.getSql()) + ")");
    try {
      // The session deletes the downloads when the result is closed.
      return new QueryResult(session, statement.getSql(), types, scans);
    } catch (RuntimeException e) {
      if (copiesLiveRows || !hasDeletedRows) {
        throw e;
      }
      // The error may come from a deleted row, and show its value.
      downloads.forEach(LocalFiles::close);
      session.executeSql("ROLLBACK");
      return runStatement(/* copiesLiveRows= */ true);
    }
  }

  private QueryResult.Scan createView(
      Source source, boolean copiesLiveRows, List<LocalFiles> downloads) {
    String name = source.relationName();
    TableDefinition definition = source.snapshot().getDefinition();
    Schema schema = definition.getSchema();
    Predicate predicate = statement.derivePredicate(name, schema);
    List<DataFile> files = source.snapshot().scanFiles(predicate);
    ScanScope scope =
        ScanScope.ofColumns(definition, statement.findUsedColumns(schema))
            .withPredicate(predicate.bindToSchema(schema));
    LocalFiles local = new LocalFiles(session, source.table(), scope, files);
    downloads.add(local);
    hasDeletedRows |= LocalFiles.hasDeletedRows(files);
    LocalFiles.createView(session, name, local::selectRows, files, copiesLiveRows);
    return new QueryResult.Scan(
        source.table().getName(), source.snapshot().getVersion(), files.size());
  }
}
