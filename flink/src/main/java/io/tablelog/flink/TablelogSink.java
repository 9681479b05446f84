package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.connector.sink2.Committer;
import org.apache.flink.api.connector.sink2.CommitterInitContext;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.SupportsCommitter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessage;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessageTypeInfo;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreCommitTopology;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;

/**
 * Appends rows to a table exactly once, with one commit for each checkpoint that has rows. Flink
 * requires a uid on the sink: {@code stream.sinkTo(sink).uid("clicks")}.
 */
public final class TablelogSink
    implements Sink<Row>,
        SupportsCommitter<PendingBatch>,
        SupportsPreCommitTopology<DataFile, PendingBatch> {
  /** How long after its last renewal a lease keeps the files of a job that is down. */
  public static final Duration DEFAULT_LEASE_TIMEOUT = Duration.ofDays(7);

  private static final long serialVersionUID = 1;

  private final TableConnection connection;
  private final long incarnation;
  private final TableDefinition definition;
  private final @Nullable String writerId;
  private final Duration leaseTimeout;

  private TablelogSink(Builder builder) {
    connection =
        new TableConnection(
            builder.warehouse,
            builder.tableName,
            builder.servers,
            !builder.directFallback,
            builder.environment);
    writerId = builder.writerId;
    leaseTimeout = builder.leaseTimeout;
    try (Catalog catalog = connection.openCatalog()) {
      Snapshot snapshot = catalog.loadTable(builder.tableName).getSnapshot();
      incarnation = snapshot.getIncarnation();
      definition = snapshot.getDefinition();
    }
  }

  /** Starts a sink for an existing table in a directory or {@code s3://bucket/prefix}. */
  public static Builder builder(String warehouse, String tableName) {
    return new Builder(warehouse, tableName);
  }

  @Override
  public SinkWriter<Row> createWriter(WriterInitContext context) {
    return new TablelogSinkWriter(connection, incarnation, definition, leaseTimeout);
  }

  @Override
  public DataStream<CommittableMessage<PendingBatch>> addPreCommitTopology(
      DataStream<CommittableMessage<DataFile>> files) {
    return files
        .global()
        .transform(
            "Tablelog batch",
            CommittableMessageTypeInfo.of(PendingBatch.Serializer::new),
            new BatchAggregator(writerId))
        .uid("tablelog-batch")
        .forceNonParallel()
        .global();
  }

  @Override
  public Committer<PendingBatch> createCommitter(CommitterInitContext context) {
    return new BatchCommitter(connection);
  }

  @Override
  public SimpleVersionedSerializer<DataFile> getWriteResultSerializer() {
    return new DataFileSerializer();
  }

  @Override
  public SimpleVersionedSerializer<PendingBatch> getCommittableSerializer() {
    return new PendingBatch.Serializer();
  }

  /** The settings of a sink. */
  public static final class Builder {
    private final String warehouse;
    private final String tableName;
    private List<String> servers = List.of();
    private boolean directFallback = true;
    private Map<String, String> environment = Map.of();
    private @Nullable String writerId;
    private Duration leaseTimeout = DEFAULT_LEASE_TIMEOUT;

    private Builder(String warehouse, String tableName) {
      this.warehouse = warehouse;
      this.tableName = tableName;
    }

    /** Sets the table servers. The default is {@code TABLELOG_SERVERS}, or else direct mode. */
    public Builder setServers(List<String> addresses) {
      servers = List.copyOf(addresses);
      return this;
    }

    /** Sets whether to use storage directly while no server is reachable. The default is true. */
    public Builder setDirectFallback(boolean enabled) {
      directFallback = enabled;
      return this;
    }

    /**
     * Overrides {@code AWS_*} and {@code TABLELOG_*} variables. They are stored in the job graph.
     */
    public Builder setEnvironment(Map<String, String> variables) {
      environment = Map.copyOf(variables);
      return this;
    }

    /**
     * Names the job, so that a start without its state fails instead of writing its rows again. By
     * default a job gets a random id, and keeps it in its state.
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

    /** Reads the table's schema, which the job uses until it is submitted again. */
    public TablelogSink build() {
      return new TablelogSink(this);
    }
  }
}
