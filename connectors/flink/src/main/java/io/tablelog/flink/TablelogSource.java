package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.internal.catalog.TablePredecessors;
import io.tablelog.core.expression.Predicates;
import io.tablelog.flink.connection.FileSystemSettings;
import io.tablelog.flink.connection.TableConnection;
import io.tablelog.flink.source.SourcePosition;
import io.tablelog.flink.source.SourceRows;
import io.tablelog.flink.source.SourceSettings;
import io.tablelog.flink.source.TableSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table's rows, and then those of later commits, each exactly once. Give the source a uid,
 * which names its position in savepoints.
 */
public final class TablelogSource {
  static final Duration DEFAULT_POLL_INTERVAL = Duration.ofSeconds(1);

  private TablelogSource() {}

  /** Starts a source for a table in a directory or {@code s3://bucket/prefix}. */
  public static Builder builder(String warehouse, String tableName) {
    return new Builder(TablelogSink.builder(warehouse, tableName));
  }

  /** The settings of a source. Those that select versions apply only to a job without state. */
  public static final class Builder {
    private static final long LATEST_VERSION = -1;

    /** Holds the settings of the connection, which are those of a sink. */
    private final TablelogSink.Builder connectionSettings;

    private boolean isStreaming = true;
    private boolean isChangelog;
    private boolean skipsChangeCommits;
    private @Nullable Long startingVersion;
    private @Nullable Long endingVersion;
    private Duration pollInterval = DEFAULT_POLL_INTERVAL;

    Builder(TablelogSink.Builder connectionSettings) {
      this.connectionSettings = connectionSettings;
    }

    /** See {@link TablelogSink.Builder#setServers}. */
    public Builder setServers(List<String> addresses) {
      connectionSettings.setServers(addresses);
      return this;
    }

    /** See {@link TablelogSink.Builder#setDirectFallback}. */
    public Builder setDirectFallback(boolean enabled) {
      connectionSettings.setDirectFallback(enabled);
      return this;
    }

    /** See {@link TablelogSink.Builder#setEnvironment}. */
    public Builder setEnvironment(Map<String, String> variables) {
      connectionSettings.setEnvironment(variables);
      return this;
    }

    /** Sets whether to follow the table, as by default, or to end at its version at submission. */
    public Builder setStreaming(boolean enabled) {
      isStreaming = enabled;
      return this;
    }

    /**
     * Sets whether to emit updates and deletes, from one subtask and in commit order. By default, a
     * commit that changes rows fails the job.
     */
    public Builder setChangelog(boolean enabled) {
      isChangelog = enabled;
      return this;
    }

    /** Sets whether to ignore the whole of each commit that changes or deletes rows. */
    public Builder setSkipChangeCommits(boolean enabled) {
      skipsChangeCommits = enabled;
      return this;
    }

    /** Starts with the commit of {@code version}, instead of the table's existing rows. */
    public Builder setStartingVersion(long version) {
      checkArgument(version >= 0, "startingVersion=%s must not be negative", version);
      startingVersion = version;
      return this;
    }

    /** Starts with the first commit after the submission, instead of the table's existing rows. */
    public Builder startAfterLatestVersion() {
      startingVersion = LATEST_VERSION;
      return this;
    }

    /** Ends with {@code version}. Without a starting version, the source reads its rows. */
    public Builder setEndingVersion(long version) {
      endingVersion = version;
      return this;
    }

    /** Sets how often an idle source looks for new commits. The default is one second. */
    public Builder setPollInterval(Duration interval) {
      checkArgument(interval.toMillis() > 0, "pollInterval=%s must be at least 1 ms", interval);
      pollInterval = interval;
      return this;
    }

    /**
     * Reads the table's schema, which the job uses until it is submitted again.
     *
     * @param configuration the job's, as {@code environment.getConfiguration()} returns it
     */
    public Source<Row, ?, ?> build(ReadableConfig configuration) {
      SourceSettings settings = loadSettings(configuration);
      return new TableSource<>(
          settings,
          SourceRows.createRowTypeInfo(settings.columns()),
          classLoader -> Function.identity());
    }

    SourceSettings loadSettings(ReadableConfig configuration) {
      checkArgument(
          !(isChangelog && skipsChangeCommits),
          "skip-change-commits (setSkipChangeCommits) requires changelog=false");
      TableConnection connection =
          connectionSettings.setConfiguration(configuration).createConnection();
      FileSystemSettings.checkNoAddedSecret(configuration, connection);
      try (Catalog catalog = connection.openCatalog(TableConnection.DEFAULT_OWNER)) {
        Table table = catalog.loadTable(connection.tableName());
        Snapshot head = table.getSnapshot();
        long firstVersion =
            startingVersion == null || startingVersion == LATEST_VERSION
                ? head.getIncarnation()
                : findCreationVersion(table, head);
        return new SourceSettings(
            connection,
            table.getReference(),
            head.getVersion(),
            head.getDefinition(),
            head.getDefinition().getSchema().getFields(),
            List.copyOf(head.getDefinition().getKeyFields()),
            Predicates.alwaysTrue(),
            resolveStart(table.getId(), head, firstVersion),
            findStartRefusal(connection, table, head, firstVersion),
            /* endsAtHead= */ !isStreaming && endingVersion == null,
            skipsChangeCommits,
            pollInterval);
      }
    }

    /** Returns the version that created the table, before any drop and undrop. */
    private static long findCreationVersion(Table table, Snapshot head) {
      return table
          .resumeReader(table.getId(), 0)
          .readHistory(0, head.getVersion())
          .iterator()
          .next()
          .version();
    }

    /** Only the enumerator knows whether the job has state, which overrides the version. */
    private @Nullable String findStartRefusal(
        TableConnection connection, Table table, Snapshot head, long firstVersion) {
      if (startingVersion == null || startingVersion <= 1) {
        return null;
      }
      if (startingVersion < firstVersion) {
        return "startingVersion=%d belongs to a dropped table; %s begins at version %d"
            .formatted(startingVersion, connection, firstVersion);
      }
      Optional<String> refusal =
          connection.tableName().equals(table.getReference())
              ? Optional.empty()
              : TablePredecessors.findStartRefusal(table, startingVersion - 1);
      if (refusal.isPresent()) {
        return "Cannot read from startingVersion=%d. %s. Discard the former table's rows, and omit startingVersion. If the version belongs to the current table, name the table %s"
            .formatted(startingVersion, refusal.get(), table.getReference());
      }
      long restoreVersion = head.getIncarnation() + 1;
      return firstVersion < head.getIncarnation()
              && (startingVersion == head.getIncarnation() || startingVersion == restoreVersion)
          ? "startingVersion=%d belongs to an undrop of %s. Omit it to read the restored rows, or set %d to read only later commits"
              .formatted(startingVersion, connection, restoreVersion + 1)
          : null;
    }

    private SourcePosition resolveStart(String tableId, Snapshot head, long firstVersion) {
      long lastVersion = requireNonNullElse(endingVersion, head.getVersion());
      checkArgument(
          head.getIncarnation() <= lastVersion && lastVersion <= head.getVersion(),
          "endingVersion=%s must be from %s to the table's newest version, %s",
          lastVersion,
          head.getIncarnation(),
          head.getVersion());
      long version =
          startingVersion == null || startingVersion == LATEST_VERSION
              ? lastVersion
              : Math.max(startingVersion - 1, firstVersion);
      checkArgument(
          version <= lastVersion,
          "startingVersion=%s must not exceed the last version, %s, by more than 1",
          startingVersion,
          lastVersion);
      return new SourcePosition(
          tableId,
          isChangelog,
          version,
          /* isInSnapshot= */ startingVersion == null,
          /* lastFile= */ null,
          isStreaming && endingVersion == null ? SourcePosition.UNBOUNDED : lastVersion);
    }
  }
}
