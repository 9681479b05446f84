package io.tablelog.data.query;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.service.TableNames;
import io.tablelog.data.engine.Database;
import io.tablelog.data.engine.Session;
import io.tablelog.data.file.LocalFiles;
import io.tablelog.data.file.ScanScope;
import io.tablelog.data.sql.SelectStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Runs a SELECT statement over views of the files that the log says may match. */
public final class QueryRunner {
  private QueryRunner() {}

  /** Reads each table of the statement at the one version that {@code snapshotSelector} returns. */
  public static QueryResult runQuery(
      Database database, Catalog catalog, String sql, Function<Table, Snapshot> snapshotSelector) {
    Session session = database.openSession();
    try {
      session.freezeClock();
      // With late materialization, DuckDB 2.0.0 fails on ORDER BY with LIMIT over file_index.
      session.executeSql("SET late_materialization_max_rows = 0");
      SelectStatement statement = new SelectStatement(session, sql);
      List<QueryResult.Scan> scans = new ArrayList<>();
      Map<String, String> viewNames = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      for (String name : statement.getTableNames()) {
        findTable(catalog, statement, name)
            .ifPresent(
                table ->
                    scans.add(
                        createView(
                            session, statement, table, snapshotSelector.apply(table), viewNames)));
      }
      return new QueryResult(session, sql, scans);
    } catch (RuntimeException e) {
      session.close();
      throw e;
    }
  }

  private static Optional<Table> findTable(
      Catalog catalog, SelectStatement statement, String name) {
    if (!TableNames.isValid(name)) {
      // DuckDB reads a name such as 'keys.csv' as a file.
      return Optional.empty();
    }
    try {
      return Optional.of(catalog.loadTable(name));
    } catch (TableNotFoundException e) {
      if (statement.definesSubquery(name)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static QueryResult.Scan createView(
      Session session,
      SelectStatement statement,
      Table table,
      Snapshot snapshot,
      Map<String, String> viewNames) {
    String otherName = viewNames.put(table.getName(), table.getName());
    checkArgument(
        otherName == null,
        "One query cannot read the tables %s and %s, because SQL ignores the letter case of names",
        otherName,
        table.getName());
    TableDefinition definition = snapshot.getDefinition();
    Schema schema = definition.getSchema();
    Predicate predicate = statement.derivePredicate(table.getName(), schema);
    List<DataFile> files = snapshot.scanFiles(predicate);
    ScanScope scope =
        ScanScope.ofColumns(definition, statement.findUsedColumns(schema))
            .withPredicate(predicate.bindToSchema(schema));
    // The session deletes the downloads when the result is closed.
    String rows = new LocalFiles(session, table, scope, files).selectRows(files);
    LocalFiles.createView(session, table.getName(), rows, files);
    return new QueryResult.Scan(table.getName(), snapshot.getVersion(), files.size());
  }
}
