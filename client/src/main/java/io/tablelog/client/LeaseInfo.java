package io.tablelog.client;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.Reservation;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * An open lease.
 *
 * @param pinnedVersion cleanup retains this version and all later ones
 * @param marked whether a cleaner has started to expire the lease
 * @param declaredPredicate the rows that the holder intends to rewrite; compaction avoids them
 * @param reservedUntil the end of the holder's reservation, which may be in the past
 */
public record LeaseInfo(
    long id,
    String owner,
    Duration timeout,
    Instant renewedAt,
    OptionalLong pinnedVersion,
    boolean marked,
    Optional<BoundPredicate> declaredPredicate,
    Optional<Instant> reservedUntil) {
  static LeaseInfo of(Lease lease) {
    Reservation reservation = lease.getReservation();
    return new LeaseInfo(
        lease.getId(),
        lease.getOwner(),
        Duration.ofMillis(lease.getTimeoutMs()),
        Instant.ofEpochMilli(lease.getRenewedTimestampMs()),
        lease.hasPinnedVersion() ? OptionalLong.of(lease.getPinnedVersion()) : OptionalLong.empty(),
        lease.getMarkedSequence() != 0,
        lease.hasDeclaredPredicate()
            ? Optional.of(BoundPredicate.fromProto(lease.getDeclaredPredicate()))
            : Optional.empty(),
        reservation.getDurationMs() == 0
            ? Optional.empty()
            : Optional.of(
                Instant.ofEpochMilli(
                    reservation.getStartTimestampMs() + reservation.getDurationMs())));
  }
}
