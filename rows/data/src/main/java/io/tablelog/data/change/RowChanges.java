package io.tablelog.data.change;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.data.engine.Database;
import io.tablelog.data.engine.Session;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.sql.SqlDialect;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.planner.RowChangeJob;
import io.tablelog.planner.engine.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;

/** Creates the jobs that change the rows of {@code table}. */
public record RowChanges(Database database, Table table, RedoPolicy policy) {
  public Job createMerge(RowSource source, List<String> keyColumns) {
    List<String> keys = List.copyOf(keyColumns);
    return createJob(
        "merge",
        (session, write) -> new Upsert(session, table, write.getDefinition(), source, keys));
  }

  public Job createDelete(String condition, SqlDialect dialect) {
    AtomicBoolean requiresCopy = new AtomicBoolean();
    return createJob(
        "delete",
        (session, write) ->
            new ConditionalChange(
                session, table, write, dialect, condition, Map.of(), null, requiresCopy));
  }

  public Job createOverwrite(RowSource source, String condition, SqlDialect dialect) {
    // A restart would read the source again, which not every source permits.
    AtomicBoolean requiresCopy = new AtomicBoolean(true);
    return createJob(
        "overwrite",
        (session, write) ->
            new ConditionalChange(
                session, table, write, dialect, condition, Map.of(), source, requiresCopy));
  }

  public Job createUpdate(Map<String, String> assignments, String condition, SqlDialect dialect) {
    checkArgument(!assignments.isEmpty(), "An update requires at least one assignment");
    Map<String, String> copy = ImmutableMap.copyOf(assignments);
    AtomicBoolean requiresCopy = new AtomicBoolean();
    return createJob(
        "update",
        (session, write) ->
            new ConditionalChange(
                session, table, write, dialect, condition, copy, null, requiresCopy));
  }

  private Job createJob(String operation, BiFunction<Session, Transaction, Statement> factory) {
    return new RowChangeJob(
        table,
        operation,
        policy,
        transaction -> {
          Session session = database.openSession();
          try {
            return factory.apply(session, transaction);
          } catch (RuntimeException e) {
            session.close();
            throw e;
          }
        });
  }
}
