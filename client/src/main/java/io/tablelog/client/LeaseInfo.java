package io.tablelog.client;

import com.google.common.base.Enums;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.Reservation;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.core.state.LeasePins;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * An open lease.
 *
 * @param principal the caller that a server authenticated, or empty
 * @param writerId that of the last commit of the lease's files; empty before it, and in format
 *     version 1
 * @param host the holder's machine; empty if unknown, as in format version 1
 * @param pinnedVersion cleanup retains this version and all later ones
 * @param marked whether a cleaner has started to expire the lease
 * @param declaredPredicate the rows that the holder intends to rewrite; compaction avoids them
 * @param reservedUntil the end of the holder's reservation, which may be in the past
 * @param reservations that reservation, and the one of {@link Transaction#reserveRewrites}
 */
public record LeaseInfo(
    long id,
    String owner,
    Kind kind,
    String principal,
    String writerId,
    String host,
    Duration timeout,
    Instant renewedAt,
    OptionalLong pinnedVersion,
    boolean marked,
    Optional<BoundPredicate> declaredPredicate,
    Optional<Instant> reservedUntil,
    List<ReservedRows> reservations) {
  /** Rows whose rewrite by others is delayed until {@code endTime}, which may be in the past. */
  public record ReservedRows(BoundPredicate predicate, Instant endTime) {}

  /** What a lease is for. */
  public enum Kind {
    /** Format version 1 records only the kind of a checkpoint's lease. */
    UNKNOWN,
    APPEND,
    TRANSACTION,
    DURABLE,
    CHECKPOINT,
    EXPORT,
    SEQUENCER
  }

  /** Describes a lease whose holder is unknown. */
  public LeaseInfo(
      long id,
      String owner,
      Duration timeout,
      Instant renewedAt,
      OptionalLong pinnedVersion,
      boolean marked,
      Optional<BoundPredicate> declaredPredicate,
      Optional<Instant> reservedUntil) {
    this(
        id,
        owner,
        Kind.UNKNOWN,
        "",
        "",
        "",
        timeout,
        renewedAt,
        pinnedVersion,
        marked,
        declaredPredicate,
        reservedUntil,
        List.of());
  }

  static LeaseInfo of(Lease lease) {
    LeaseHolder holder = LeaseHolders.getHolder(lease);
    Optional<ReservedRows> reservation = decodeReservation(lease.getReservation());
    return new LeaseInfo(
        lease.getId(),
        LeaseHolders.describeOwner(lease),
        Enums.getIfPresent(Kind.class, holder.getKind().name()).or(Kind.UNKNOWN),
        holder.getPrincipal(),
        holder.getWriterId(),
        holder.getHost(),
        Duration.ofMillis(lease.getTimeoutMs()),
        Instant.ofEpochMilli(lease.getRenewedTimestampMs()),
        lease.hasPinnedVersion()
            ? OptionalLong.of(LeasePins.getOldestVersion(lease))
            : OptionalLong.empty(),
        lease.getMarkedSequence() != 0,
        lease.hasDeclaredPredicate()
            ? Optional.of(PredicateCodec.decodePredicate(lease.getDeclaredPredicate()))
            : Optional.empty(),
        reservation.map(ReservedRows::endTime),
        Stream.concat(
                reservation.stream(), decodeReservation(lease.getRewriteReservation()).stream())
            .toList());
  }

  private static Optional<ReservedRows> decodeReservation(Reservation reservation) {
    if (reservation.getDurationMs() == 0) {
      return Optional.empty();
    }
    return Optional.of(
        new ReservedRows(
            PredicateCodec.decodePredicate(reservation.getPredicate()),
            Instant.ofEpochMilli(reservation.getStartTimestampMs() + reservation.getDurationMs())));
  }
}
