package io.tablelog.core.commit;

import com.google.common.collect.Lists;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.TableState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the requests that opened leases. The state lacks those of closed leases, and in format
 * version 1 those without a pin, so the recent ones come from the log.
 */
final class RecentOpenings {
  private static final int MAX_OBJECT_COUNT = 256;

  private final Map<Long, Long> leaseIds = new HashMap<>();
  private long oldestTimestampMs;
  private long lastUnsearchedSequence;
  private final boolean hasAllOpenings;

  /** Its time grows with the open leases, so a round calls it at most once. */
  RecentOpenings(TableState state, LogReader log) {
    oldestTimestampMs = state.position().timestampMs();
    lastUnsearchedSequence = state.getSequence();
    long ordinal = state.getHeader().getOpenedLeaseCount();
    for (int age = 0; age < MAX_OBJECT_COUNT && ordinal > 0; age++) {
      LogFile file = log.findCached(state.getSequence() - age);
      if (file == null) {
        break;
      }
      lastUnsearchedSequence--;
      oldestTimestampMs = Math.min(oldestTimestampMs, file.body().getTimestampMs());
      for (LogRecord record : Lists.reverse(file.body().getRecordsList())) {
        if (record.hasOpenLease() || record.hasOpenTypedLease()) {
          long requestId =
              record.hasOpenLease()
                  ? record.getOpenLease().getRequestId()
                  : record.getOpenTypedLease().getHolder().getRequestId();
          leaseIds.putIfAbsent(requestId, LeaseIds.getId(state.getHeader(), ordinal--));
        }
      }
    }
    for (Lease lease : state.getLeases().values()) {
      if (lease.getMarkedSequence() == 0) {
        leaseIds.putIfAbsent(LeaseHolders.getRequestId(lease), lease.getId());
      }
    }
    hasAllOpenings = ordinal == 0;
  }

  /**
   * Returns the newest lease of {@code requestId} in the cached end of the log, or else an open one
   * that no cleaner has marked.
   */
  @Nullable Long findLeaseId(long requestId) {
    return leaseIds.get(requestId);
  }

  void addOpening(long requestId, long leaseId) {
    leaseIds.put(requestId, leaseId);
  }

  /** Returns whether the search reaches the time or the sequence at which a request was sent. */
  boolean hasAllOpeningsSince(CommitRequest request) {
    return request.hasResentAfterSequence()
        ? hasAllOpenings || lastUnsearchedSequence <= request.getResentAfterSequence()
        : hasAllOpeningsAfter(request.getFirstSentTimestampMs());
  }

  private boolean hasAllOpeningsAfter(long timestampMs) {
    return hasAllOpenings || oldestTimestampMs <= timestampMs;
  }
}
