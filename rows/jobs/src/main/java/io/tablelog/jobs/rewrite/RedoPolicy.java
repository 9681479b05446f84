package io.tablelog.jobs.rewrite;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.driver.CommitPolicy;
import io.tablelog.core.service.TableService;
import java.io.Serializable;
import java.time.Duration;

/**
 * How a rewrite responds to concurrent commits.
 *
 * @param reservation how long the last round may delay conflicting writers, or zero for never
 * @param maxRoundCount the number of rounds after which a conflict is thrown
 */
public record RedoPolicy(Duration reservation, int maxRoundCount) implements Serializable {
  /** A delay ends with the commit, usually after a fraction of a second. */
  public static final RedoPolicy DEFAULT =
      new RedoPolicy(CommitPolicy.DEFAULT_MAX_EXCLUSIVE, CommitPolicy.DEFAULT_MAX_ROUND_COUNT);

  public RedoPolicy {
    checkArgument(!reservation.isNegative(), "reservation=%s is negative", reservation);
    checkArgument(
        reservation.compareTo(TableService.MAX_RESERVATION) <= 0,
        "A reservation of %s ms exceeds the limit of %s s",
        reservation.toMillis(),
        TableService.MAX_RESERVATION.toSeconds());
    checkArgument(maxRoundCount >= 1, "maxRoundCount=%s is less than 1", maxRoundCount);
  }

  public RedoPolicy withReservation(Duration duration) {
    return new RedoPolicy(duration, maxRoundCount);
  }

  public RedoPolicy withMaxRoundCount(int roundCount) {
    return new RedoPolicy(reservation, roundCount);
  }
}
