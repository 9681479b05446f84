package io.tablelog.iceberg.export;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.metadata.LoadResponse;
import io.tablelog.iceberg.metadata.MetadataEncoder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Answers the loads of readers that plan on the server, without writing an object. Thread-safe. */
public final class PlanOnlyLoads {
  private static final int MAX_CACHED_BYTE_COUNT = 16 << 20;

  private record VersionKey(String table, int icebergFormat, long version, long timestampMs) {}

  private final Cache<VersionKey, LoadResponse> responses =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_BYTE_COUNT)
          .weigher((VersionKey key, LoadResponse response) -> response.json().length)
          .expireAfterAccess(Duration.ofMinutes(1))
          .build();

  private final PlanLeases leases;

  public PlanOnlyLoads(PlanLeases leases) {
    this.leases = leases;
  }

  /** Returns a table whose only snapshot is {@code head} or a later version. */
  public CompletableFuture<LoadResponse> loadHead(ExportedTable table, TableState head) {
    return leases.pinHead(table, head).thenApply(header -> describeVersion(table, header));
  }

  /** Returns a table whose only snapshot is {@code version}, which no lease protects. */
  public CompletableFuture<LoadResponse> loadVersion(ExportedTable table, long version) {
    return table
        .getEngine()
        .runAtVersion(version, state -> completedFuture(describeVersion(table, state.header())));
  }

  private LoadResponse describeVersion(ExportedTable table, TableHeader header) {
    return responses.get(
        new VersionKey(
            table.name(),
            table.icebergFormat(),
            header.getVersion(),
            header.getVersionTimestampMs()),
        key ->
            MetadataEncoder.encodeWithoutManifests(
                table.createLayout(header.getDefinition()), header));
  }
}
