package io.tablelog.client.internal.sequencing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import io.tablelog.client.BatchId;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.lease.RotatingLease;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The leases that the copies of one catalog's batches name. They protect no append's files, so
 * anyone may close one at any time, and its batches are then sent again. Thread-safe.
 *
 * <p>The lease of a change batch has a label that is a hash of its writer id. By that, a rerun
 * finds the lease of a killed process, whose copy may still wait in a sequencer. A writer whose
 * shared lease is closed repeatedly gets its own.
 */
final class BatchLeases {
  /** Bounds the leases of a process with many writers. All releases must compute equal labels. */
  private static final int SLOT_COUNT = 64;

  private final Function<String, RotatingLease> createLease;
  private final Map<String, RotatingLease> leasesByLabel = new ConcurrentHashMap<>();

  private final Set<String> isolatedWriterIds = ConcurrentHashMap.newKeySet();

  /** {@code createLease} takes the label. */
  BatchLeases(Function<String, RotatingLease> createLease) {
    this.createLease = createLease;
  }

  RotatingLease getAppendLease() {
    return leasesByLabel.computeIfAbsent("", createLease);
  }

  RotatingLease getChangeLease(BatchId batch) {
    return batch.isGenerated()
        ? getAppendLease()
        : leasesByLabel.computeIfAbsent(
            isolatedWriterIds.contains(batch.writerId())
                ? formatWriterLabel(batch)
                : formatSlotLabel(batch),
            createLease);
  }

  /** Gives the writer of {@code batch} a lease that the refusals of other writers do not close. */
  void isolateWriter(BatchId batch) {
    if (!batch.isGenerated()) {
      isolatedWriterIds.add(batch.writerId());
    }
  }

  /**
   * Closes the leases under which other catalogs may have sent {@code batch}, except for those of
   * other principals.
   */
  CompletableFuture<?> closeOtherLeases(BatchId batch, TableSession session) {
    List<String> labels = List.of(formatSlotLabel(batch), formatWriterLabel(batch));
    RotatingLease own = getChangeLease(batch);
    return session
        .sendRead(ReadRequest.newBuilder().setIncludesLeases(true))
        .thenCompose(
            response ->
                Futures.collectResults(
                    response.getLeasesList().stream()
                        .filter(
                            lease ->
                                labels.stream().anyMatch(lease.getOwner()::contains)
                                    && !own.isCurrentLease(lease.getId()))
                        .map(lease -> closeIfPermitted(lease.getId(), session))
                        .toList()));
  }

  private static CompletableFuture<Void> closeIfPermitted(long leaseId, TableSession session) {
    return Futures.recoverFailure(
        Failures.callTranslated(() -> session.getLeaseTarget().closeLease(leaseId)),
        PermissionDeniedException.class,
        denial -> completedFuture(null));
  }

  private static String formatSlotLabel(BatchId batch) {
    return " (change batches, slot " + Math.floorMod(hashWriterId(batch), SLOT_COUNT) + ")";
  }

  private static String formatWriterLabel(BatchId batch) {
    return " (change batches, writer " + Integer.toHexString(hashWriterId(batch)) + ")";
  }

  private static int hashWriterId(BatchId batch) {
    return Hashing.murmur3_32_fixed().hashString(batch.writerId(), UTF_8).asInt();
  }
}
