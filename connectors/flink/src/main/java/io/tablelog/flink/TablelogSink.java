package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.flink.connection.FileSystemSettings;
import io.tablelog.flink.connection.FlinkVersions;
import io.tablelog.flink.connection.SecretVariables;
import io.tablelog.flink.connection.TableConnection;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.storage.s3.ObjectStores;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;

/**
 * Appends or upserts rows exactly once, with one commit for each checkpoint that has rows. Flink
 * requires a uid on the sink: {@code stream.sinkTo(sink).uid("clicks")}.
 */
public abstract class TablelogSink implements Sink<Row> {
  /** How long after its last renewal a lease keeps the files of a job that is down. */
  public static final Duration DEFAULT_LEASE_TIMEOUT = Duration.ofDays(7);

  private static final long serialVersionUID = 2;

  // The implementation is a subclass, so that this class loads on a Flink version that lacks the
  // subclass's interfaces, and can name the supported versions.
  TablelogSink() {}

  /** Starts a sink for an existing table in a directory or {@code s3://bucket/prefix}. */
  public static Builder builder(String warehouse, String tableName) {
    FlinkVersions.checkRuntimeVersion();
    return new Builder(warehouse, tableName);
  }

  /** The settings of a sink. */
  public static final class Builder {
    private final String warehouse;
    private final String tableName;
    private List<String> servers = List.of();
    private @Nullable Boolean directFallback;
    private Map<String, String> environment = Map.of();
    private Map<String, String> s3aSettings = Map.of();
    private @Nullable String writerId;
    private Duration leaseTimeout = DEFAULT_LEASE_TIMEOUT;
    private boolean allowsNonRestoredState;
    private boolean allowsUndoneBatches;
    private boolean allowsIgnoredChanges;
    private boolean assumesAlignedState;
    private boolean assumesOrderedChanges;
    private boolean allowsUnorderedChanges;
    private boolean upserts;

    private Builder(String warehouse, String tableName) {
      this.warehouse = warehouse;
      this.tableName = tableName;
    }

    /** Sets servers besides the listed ones. The default is {@code TABLELOG_SERVERS}. */
    public Builder setServers(List<String> addresses) {
      servers = List.copyOf(addresses);
      return this;
    }

    /** Sets whether to use storage directly while no server is reachable. */
    public Builder setDirectFallback(boolean enabled) {
      directFallback = enabled;
      return this;
    }

    /**
     * Overrides {@code AWS_*} and {@code TABLELOG_*} variables. They are stored in the job graph,
     * so a token or a secret key is refused. Name a file that holds it, as in {@code
     * TABLELOG_TOKEN_FILE}.
     */
    public Builder setEnvironment(Map<String, String> variables) {
      for (String name : variables.keySet()) {
        checkArgument(
            name.matches("(AWS|TABLELOG)_[A-Z0-9_]+"),
            "The environment variable '%s' has no effect; expected AWS_* or TABLELOG_*, in upper case",
            name);
      }
      SecretVariables.checkAbsent(variables);
      environment = Map.copyOf(variables);
      return this;
    }

    /**
     * Adds the {@code s3.*} and {@code fs.s3a.*} settings of {@code configuration} to those of the
     * installation's {@code config.yaml}. They are stored in the job graph.
     */
    public Builder setConfiguration(ReadableConfig configuration) {
      s3aSettings = FileSystemSettings.readS3aSettings(configuration);
      return this;
    }

    /**
     * Names the job, so that a start without its state fails instead of writing its rows again. By
     * default a job with checkpoints keeps the id in its state, or else becomes the table's one
     * default stream. Any other job gets a random id.
     */
    public Builder setWriterId(String id) {
      writerId = BatchId.of(id, 0).writerId();
      return this;
    }

    /** Sets the timeout of the writers' leases. The job survives a downtime of half of it. */
    public Builder setLeaseTimeout(Duration timeout) {
      checkArgument(
          timeout.compareTo(Duration.ZERO) > 0, "leaseTimeout=%s must be positive", timeout);
      leaseTimeout = timeout;
      return this;
    }

    /**
     * Sets whether the job may be restored with Flink's {@code allowNonRestoredState}. Rows are
     * lost if Flink then discards a sink's state, and written twice if it discards a source's.
     */
    public Builder setAllowNonRestoredState(boolean allowed) {
      allowsNonRestoredState = allowed;
      return this;
    }

    /**
     * Sets whether the job may resume from state whose last batch a restore of the table has
     * undone. The job does not write the rows of undone batches again.
     */
    public Builder setAllowUndoneBatches(boolean allowed) {
      allowsUndoneBatches = allowed;
      return this;
    }

    /**
     * Sets whether the changelog of a Tablelog table may be upserted into a table with a sequence
     * column. That table ignores a change that lowers a key's sequence value, as a restore of the
     * source does, so it is not a copy. This also lets an upsert omit some of the columns that a
     * sequence column orders.
     */
    public Builder setAllowIgnoredChanges(boolean allowed) {
      allowsIgnoredChanges = allowed;
      return this;
    }

    /**
     * Declares that the job which stored the restored state had periodic checkpoints. The state of
     * the connector's first two releases does not record that, and doubles rows if it had none.
     */
    public Builder setAssumeAlignedState(boolean assumed) {
      assumesAlignedState = assumed;
      return this;
    }

    /**
     * Declares that each subtask before the sink emits the changes of a key in the intended order.
     * Otherwise that is known only if the sink is chained to its source, and any other job fails at
     * two different changes of one key in a checkpoint.
     */
    public Builder setAssumeOrderedChanges(boolean assumed) {
      assumesOrderedChanges = assumed;
      return this;
    }

    /**
     * Sets whether any of a key's changes in a checkpoint may win. The writers then check no order,
     * and do not hold the checkpoint's keys in their heaps.
     */
    public Builder setAllowUnorderedChanges(boolean allowed) {
      allowsUnorderedChanges = allowed;
      return this;
    }

    /**
     * Sets whether to apply the rows as a changelog to a table with a primary key. {@code INSERT}
     * and {@code UPDATE_AFTER} then upsert their key. {@code DELETE} deletes it, as does an {@code
     * UPDATE_BEFORE} without an after-image of the same key. By default, the sink appends.
     */
    public Builder setUpsert(boolean enabled) {
      upserts = enabled;
      return this;
    }

    /** Reads the table's schema, which the job uses until it is submitted again. */
    public TablelogSink build() {
      return new CommittingSink(loadSettings());
    }

    TableConnection createConnection() {
      Map<String, String> variables = new HashMap<>();
      if (ObjectStores.isS3Location(warehouse)) {
        variables.putAll(FileSystemSettings.readInstallationSettings());
        variables.putAll(s3aSettings);
      }
      variables.putAll(environment);
      return new TableConnection(warehouse, tableName, servers, directFallback, variables);
    }

    SinkSettings loadSettings() {
      TableConnection connection = createConnection();
      try (Catalog catalog = connection.openCatalog(TableConnection.DEFAULT_OWNER)) {
        Table table = catalog.loadTable(tableName);
        Snapshot head = table.getSnapshot();
        checkArgument(
            !upserts || head.getDefinition().findPrimaryKey().isPresent(),
            "Table %s has no PRIMARY KEY, so the sink cannot upsert. Declare one with 'tablelog alter --primary-key'",
            tableName);
        return new SinkSettings(
            connection,
            table.getReference(),
            table.getId(),
            head.getVersion(),
            /* hasCommits= */ head.getVersion() > head.getIncarnation(),
            head.getDefinition(),
            writerId,
            leaseTimeout,
            allowsNonRestoredState,
            allowsUndoneBatches,
            allowsIgnoredChanges,
            assumesAlignedState,
            assumesOrderedChanges,
            allowsUnorderedChanges,
            upserts);
      }
    }
  }
}
