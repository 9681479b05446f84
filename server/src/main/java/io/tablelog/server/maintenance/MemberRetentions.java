package io.tablelog.server.maintenance;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the retention of each member in the warehouse. A pass uses the longest one, so a new table
 * is protected before that member has stored its retention in it, and while that member is down.
 */
public final class MemberRetentions implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MemberRetentions.class);

  /** No table can have such a name. */
  private static final String KEY_PREFIX = "member.retention.";

  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  private final ObjectStore warehouse;
  private final Scheduler scheduler;
  private final String address;
  private final Supplier<CompletableFuture<Collection<String>>> readMembers;
  private final Optional<Duration> retention;
  private volatile boolean closed;

  /** The members include {@code address}, whose server was given {@code retention}. */
  public MemberRetentions(
      ObjectStore warehouse,
      Scheduler scheduler,
      String address,
      Supplier<CompletableFuture<Collection<String>>> readMembers,
      Optional<Duration> retention) {
    this.warehouse = warehouse;
    this.scheduler = scheduler;
    this.address = address;
    this.readMembers = readMembers;
    this.retention = retention;
  }

  /**
   * Replaces what an earlier process with this address has stored. The future completes after the
   * first attempt and never fails; a failed attempt is repeated until {@link #close}.
   */
  public CompletableFuture<Void> publishRetention() {
    if (closed) {
      return completedFuture(null);
    }
    byte[] bytes =
        retention
            .map(period -> Long.toString(TimeUnit.MILLISECONDS.convert(period)))
            .orElse("")
            .getBytes(US_ASCII);
    return Futures.callOperation(() -> readBytes(address))
        .thenCompose(
            stored ->
                Arrays.equals(stored, bytes)
                    ? completedFuture(null)
                    : warehouse.putObject(getKey(address), bytes).thenRun(() -> {}))
        .exceptionally(
            failure -> {
              LOG.warn("Cannot store {}; retrying in {}", getKey(address), RETRY_DELAY, failure);
              scheduler.scheduleTask(
                  RETRY_DELAY,
                  () -> {
                    var unused = publishRetention();
                  });
              return null;
            });
  }

  /** Yields {@code options} with the longest retention of any member as their default. */
  CompletableFuture<CleanupOptions> applyLongestRetention(CleanupOptions options) {
    Duration ownPeriod = retention.orElse(CleanupOptions.DEFAULT_RETENTION);
    return readMembers
        .get()
        .thenCompose(
            members ->
                Futures.collectResults(
                    members.stream()
                        .filter(member -> !member.equals(address))
                        .map(this::readRetention)
                        .toList()))
        .thenApply(
            periods ->
                periods.stream()
                    .flatMap(Optional::stream)
                    .filter(period -> period.compareTo(ownPeriod) > 0)
                    .max(Comparator.naturalOrder())
                    .map(options::withDefaultRetention)
                    .orElse(options));
  }

  @Override
  public void close() {
    closed = true;
  }

  private CompletableFuture<Optional<Duration>> readRetention(String member) {
    return readBytes(member)
        .thenApply(
            bytes -> {
              Long periodMs = Longs.tryParse(new String(bytes, US_ASCII));
              checkState(
                  periodMs != null || bytes.length == 0,
                  "Object %s is damaged; restart the member %s, or delete the object",
                  getKey(member),
                  member);
              return Optional.ofNullable(periodMs).map(Duration::ofMillis);
            });
  }

  private CompletableFuture<byte[]> readBytes(String member) {
    return warehouse
        .getObject(getKey(member))
        .thenApply(object -> object.isPresent() ? object.get().bytes() : new byte[0]);
  }

  private static String getKey(String member) {
    return KEY_PREFIX + member.replaceAll("[^A-Za-z0-9.-]", "_");
  }
}
