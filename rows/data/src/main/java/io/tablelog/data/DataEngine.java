package io.tablelog.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.change.ChangeBatchReader;
import io.tablelog.data.change.RowChanges;
import io.tablelog.data.engine.Database;
import io.tablelog.data.engine.Session;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.input.SourceInputs;
import io.tablelog.data.job.AppendJob;
import io.tablelog.data.query.QueryResult;
import io.tablelog.data.query.QueryRunner;
import io.tablelog.data.sql.Condition;
import io.tablelog.data.sql.SqlDialect;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.StorageFailures;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.Compactor;
import io.tablelog.jobs.compaction.Compactors;
import io.tablelog.jobs.compaction.LocalGroupCopier;
import io.tablelog.jobs.feed.ChangedRow;
import io.tablelog.jobs.feed.ChangedRows;
import io.tablelog.jobs.importing.ImportJob;
import io.tablelog.jobs.importing.ImportMode;
import io.tablelog.jobs.importing.ImportSource;
import io.tablelog.jobs.importing.ResumingInspector;
import io.tablelog.jobs.importing.SourceInspector;
import io.tablelog.jobs.revert.RevertJob;
import io.tablelog.jobs.revert.RevertResult;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.parquet.store.FileStores;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads and changes the rows of tables, with an embedded DuckDB that uses all cores and spills to
 * disk. Thread-safe: share one engine, and close it after its jobs and results.
 *
 * <pre>{@code
 * try (Catalog catalog = Catalog.openWarehouse(warehouse);
 *     DataEngine engine = DataEngine.openEngine()) {
 *   Table table = catalog.loadTable("user_tags");
 *   RowSource rows = RowSource.ofRows(List.of("id", "tag"), List.of(List.of(1, "new")));
 *   engine.appendRows(table, rows).commitBatch(BatchId.of("signups", batchNumber));
 * }
 * }</pre>
 *
 * <p>A {@link Job} does nothing until it is committed. Conditions and assignments follow a {@link
 * SqlDialect}, and queries are DuckDB SQL. All use the time zone UTC. They can only read, and local
 * files only with {@link Builder#setFileAccessAllowed}.
 */
public final class DataEngine implements AutoCloseable {
  private final Database database;
  private final Path importJournalDirectory;
  private final SqlDialect dialect;

  private DataEngine(Database database, Path importJournalDirectory, SqlDialect dialect) {
    this.database = database;
    this.importJournalDirectory = importJournalDirectory;
    this.dialect = dialect;
  }

  /** Opens an engine with default settings. */
  public static DataEngine openEngine() {
    return builder().build();
  }

  public static Builder builder() {
    return new Builder();
  }

  /** Adds rows. A nullable column that the input lacks is null. */
  public Job appendRows(Table table, RowSource source) {
    return SourceInputs.trackCommits(
        source, new AppendJob(database, table, source, /* sharesLease= */ true));
  }

  /**
   * Like {@link #appendRows}, for a process that appends once and exits. The job has its own lease,
   * which its commit closes. That saves such a process one of three log writes.
   */
  public Job appendRowsWithOwnLease(Table table, RowSource source) {
    return SourceInputs.trackCommits(
        source, new AppendJob(database, table, source, /* sharesLease= */ false));
  }

  /** Like the other form, with every row an upsert. */
  public Job upsertRows(Table table, RowSource source) {
    return upsertRows(table, source, null);
  }

  /**
   * Applies the rows, in order, as one {@link io.tablelog.sequencer.ChangeBatch} to a table with a
   * primary key. Concurrent jobs on one catalog's table commit together.
   *
   * @param operationColumn a column of the source whose value "d" makes a row a delete, or null
   */
  public Job upsertRows(Table table, RowSource source, @Nullable String operationColumn) {
    return upsertRows(table, source, operationColumn, /* allowsIgnoredChanges= */ false);
  }

  /**
   * Like the other form, with {@link io.tablelog.sequencer.ChangeBatchBuilder#allowIgnoredChanges}.
   */
  public Job upsertRows(
      Table table,
      RowSource source,
      @Nullable String operationColumn,
      boolean allowsIgnoredChanges) {
    return ChangeBatchReader.createJob(
        database, table, source, operationColumn, allowsIgnoredChanges, null);
  }

  /** Like {@link #upsertRows}, for a process that upserts once and exits. */
  public Job upsertRowsWithOwnSequencer(
      Table table, RowSource source, @Nullable String operationColumn) {
    return upsertRowsWithOwnSequencer(
        table, source, operationColumn, /* allowsIgnoredChanges= */ false);
  }

  /** Like {@link #upsertRows(Table, RowSource, String, boolean)}, for such a process. */
  public Job upsertRowsWithOwnSequencer(
      Table table,
      RowSource source,
      @Nullable String operationColumn,
      boolean allowsIgnoredChanges) {
    return ChangeBatchReader.createJob(
        database,
        table,
        source,
        operationColumn,
        allowsIgnoredChanges,
        database.getWriterOptions());
  }

  /**
   * Upserts by key. Every target row whose {@code keyColumns} equal those of a source row takes the
   * columns that the source has, and the other source rows are inserted. As in SQL, a null key
   * equals nothing. Two source rows with one key are an error.
   */
  public Job mergeRows(Table table, RowSource source, List<String> keyColumns) {
    return mergeRows(table, source, keyColumns, RedoPolicy.DEFAULT);
  }

  public Job mergeRows(Table table, RowSource source, List<String> keyColumns, RedoPolicy policy) {
    return SourceInputs.trackCommits(
        source, new RowChanges(database, table, policy).createMerge(source, keyColumns));
  }

  /** Deletes the rows for which the SQL {@code condition} is true. */
  public Job deleteRows(Table table, String condition) {
    return deleteRows(table, condition, RedoPolicy.DEFAULT);
  }

  public Job deleteRows(Table table, String condition, RedoPolicy policy) {
    return new RowChanges(database, table, policy).createDelete(condition, dialect);
  }

  /**
   * Changes the rows for which the SQL {@code condition} is true.
   *
   * @param assignments by column name, a SQL expression over the row's old values, which is cast to
   *     the column's type
   */
  public Job updateRows(Table table, Map<String, String> assignments, String condition) {
    return updateRows(table, assignments, condition, RedoPolicy.DEFAULT);
  }

  public Job updateRows(
      Table table, Map<String, String> assignments, String condition, RedoPolicy policy) {
    return new RowChanges(database, table, policy).createUpdate(assignments, condition, dialect);
  }

  /**
   * Replaces the rows that satisfy {@code condition} with the source's, which must all satisfy it.
   */
  public Job overwriteRows(Table table, RowSource source, String condition) {
    return overwriteRows(table, source, condition, RedoPolicy.DEFAULT);
  }

  public Job overwriteRows(Table table, RowSource source, String condition, RedoPolicy policy) {
    return SourceInputs.trackCommits(
        source,
        new RowChanges(database, table, policy).createOverwrite(source, condition, dialect));
  }

  /** Like the other form, but refuses a version that has several batches. */
  public RevertResult revertVersion(Table table, long version) {
    return revertVersion(table, version, /* includesAllBatches= */ false);
  }

  /**
   * Commits the inverse of the row changes of {@code version}, exactly once, and keeps those of all
   * other commits.
   *
   * @param includesAllBatches confirms the revert of a version in which several batches, possibly
   *     of different writers, were committed together
   * @throws io.tablelog.client.CommitConflictException if a later commit is a restore, or has
   *     changed or deleted a row that {@code version} wrote
   * @throws IllegalArgumentException if this kind of commit cannot be reverted
   * @throws VersionUnavailableException if its changes have expired
   */
  public RevertResult revertVersion(Table table, long version, boolean includesAllBatches) {
    return RevertJob.revertVersion(
        table, database.getFileStores(), database.getWriterOptions(), version, includesAllBatches);
  }

  /** Adds the Hive-partitioned Parquet files below a directory or an S3 prefix, in place. */
  public Job importFiles(Table table, String location) {
    return importFiles(table, location, null);
  }

  /**
   * Like {@link #importFiles(Table, String)}, for directories whose names have timestamps.
   *
   * @param timeZone the zone in which the writer formatted a {@code timestamp} without an offset;
   *     if it is null, such a directory is refused
   */
  public Job importFiles(Table table, String location, @Nullable ZoneId timeZone) {
    return importFiles(table, location, timeZone, ImportMode.STRICT);
  }

  /** Takes the treatment of files that Iceberg's Spark reader would misread, as {@code mode}. */
  public Job importFiles(Table table, String location, @Nullable ZoneId timeZone, ImportMode mode) {
    return ImportJob.createJob(
        table, database.getFileStores(), location, createInspector(timeZone), mode);
  }

  /**
   * Inspects the files in {@code location}, creates a table for them, and returns the job that adds
   * them.
   *
   * @throws IllegalArgumentException if a file is refused; no table is created
   */
  public Job createTableForImport(Catalog catalog, String tableName, String location) {
    return createTableForImport(catalog, tableName, location, null);
  }

  /** Takes the {@code timeZone} of {@link #importFiles(Table, String, ZoneId)}. */
  public Job createTableForImport(
      Catalog catalog, String tableName, String location, @Nullable ZoneId timeZone) {
    return createTableForImport(catalog, tableName, location, timeZone, ImportMode.STRICT);
  }

  /** Takes the {@code mode} of {@link #importFiles(Table, String, ZoneId, ImportMode)}. */
  public Job createTableForImport(
      Catalog catalog,
      String tableName,
      String location,
      @Nullable ZoneId timeZone,
      ImportMode mode) {
    return ImportJob.createTableAndJob(
        catalog, tableName, database.getFileStores(), location, createInspector(timeZone), mode);
  }

  private SourceInspector createInspector(@Nullable ZoneId timeZone) {
    return new ResumingInspector(
        database.getFileStores(),
        importJournalDirectory,
        database.getProgress(),
        timeZone,
        database.getWriterOptions(),
        database.getThreadCount());
  }

  /** Derives the definition of a table into which {@code location} can be imported. */
  public TableDefinition inferDefinition(String location) {
    return ImportSource.listDirectory(database.getFileStores(), location)
        .inferDefinition(database.getFileStores());
  }

  /** Returns a compactor, which can run one pass or run continuously. */
  public Compactor createCompactor(Table table, CompactionOptions options) {
    LocalGroupCopier copier =
        new LocalGroupCopier(
            database.getFileStores(),
            database.getWriterOptions(),
            database.getThreadCount(),
            database.getProgress());
    return Compactors.createCompactor(
        table, database.getFileStores(), options, copier, database.getProgress());
  }

  /** Runs a SELECT statement on the head of each table that it names. */
  public QueryResult runQuery(Catalog catalog, String sql) {
    return runQuery(catalog, sql, Table::getSnapshot);
  }

  /** Runs a SELECT statement on the version of each table that {@code snapshotSelector} returns. */
  public QueryResult runQuery(
      Catalog catalog, String sql, Function<Table, Snapshot> snapshotSelector) {
    return StorageFailures.callTranslated(
        () -> QueryRunner.runQuery(database, catalog, sql, snapshotSelector));
  }

  /**
   * Returns the rows that the commits in ({@code afterVersion}, {@code throughVersion}] inserted,
   * deleted and updated, with the columns of {@code throughVersion}. They are read during
   * iteration, in version order. A commit's deletes and preimages precede its other rows.
   *
   * @throws VersionUnavailableException if {@code throughVersion} is not retained, or, during
   *     iteration, if the changes of a commit have expired
   */
  public Iterable<ChangedRow> readChangedRows(Table table, long afterVersion, long throughVersion) {
    return new ChangedRows(
        table, database.getFileStores(), afterVersion, throughVersion, /* hasPreimages= */ true);
  }

  /**
   * Like {@link #readChangedRows}, for a reader that applies changes by the primary key of {@code
   * throughVersion}. It omits preimages, and a deleted row has null in all but the key's columns.
   * An update that changes the key is a delete and an insert.
   *
   * @throws IllegalArgumentException if the table has no primary key at {@code throughVersion}
   */
  public Iterable<ChangedRow> readChangedRowsWithoutPreimages(
      Table table, long afterVersion, long throughVersion) {
    return new ChangedRows(
        table, database.getFileStores(), afterVersion, throughVersion, /* hasPreimages= */ false);
  }

  /**
   * Returns a predicate for pruning that matches every row which satisfies the SQL {@code
   * condition}. It matches more if part of the condition is not a comparison with a constant.
   */
  public Predicate parsePredicate(Schema schema, String condition) {
    try (Session session = database.openSession()) {
      return Condition.parseText(session, schema, condition, dialect).superset();
    }
  }

  @Override
  public void close() {
    database.close();
  }

  /** The settings of an engine. */
  public static final class Builder {
    private final Map<String, String> settings = new HashMap<>();
    private Map<String, String> environment = System.getenv();
    private ProgressListener progress = ProgressListener.NONE;
    private Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));
    private Path importJournalDirectory =
        Path.of(System.getProperty("user.home"), ".cache", "tablelog");

    private boolean fileAccessAllowed;
    private SqlDialect dialect = SqlDialect.STANDARD;

    private Builder() {}

    /**
     * Lets queries and conditions read every local file that the process can. Enable it only for
     * trusted SQL.
     */
    @CanIgnoreReturnValue
    public Builder setFileAccessAllowed(boolean allowed) {
      this.fileAccessAllowed = allowed;
      return this;
    }

    /** Sets the rules of conditions and assignments. The default is {@link SqlDialect#STANDARD}. */
    @CanIgnoreReturnValue
    public Builder setDialect(SqlDialect dialect) {
      this.dialect = dialect;
      return this;
    }

    /** Sets the {@code AWS_*} variables for imported files. The default is the process's. */
    @CanIgnoreReturnValue
    public Builder setEnvironment(Map<String, String> environment) {
      this.environment = environment;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setProgressListener(ProgressListener progress) {
      this.progress = progress;
      return this;
    }

    /** Sets the directory for downloads, new files and spilled data. */
    @CanIgnoreReturnValue
    public Builder setTemporaryDirectory(Path directory) {
      this.temporaryDirectory = directory;
      return this;
    }

    /** Sets where unfinished imports record their progress. The default is ~/.cache/tablelog. */
    @CanIgnoreReturnValue
    public Builder setImportJournalDirectory(Path directory) {
      this.importJournalDirectory = directory;
      return this;
    }

    /** Limits DuckDB's memory, which is outside the Java heap. The default is 80% of the RAM. */
    @CanIgnoreReturnValue
    public Builder setMemoryLimit(long byteCount) {
      checkArgument(byteCount > 0, "byteCount=%s is not positive", byteCount);
      settings.put("memory_limit", byteCount + "B");
      return this;
    }

    /** Limits DuckDB's threads, and those that convert text. The default is the number of cores. */
    @CanIgnoreReturnValue
    public Builder setThreadCount(int threadCount) {
      checkArgument(threadCount > 0, "threadCount=%s is not positive", threadCount);
      settings.put("threads", Integer.toString(threadCount));
      return this;
    }

    public DataEngine build() {
      return new DataEngine(
          new Database(
              temporaryDirectory,
              settings,
              new FileStores(environment),
              progress,
              fileAccessAllowed),
          importJournalDirectory,
          dialect);
    }
  }
}
