package io.tablelog.core.commit;

import com.google.common.collect.Lists;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.TableState;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the requests that opened leases. The state lacks those of closed leases, and all of format
 * version 1, so the recent ones come from the log.
 */
final class RecentOpenings {
  private static final int MAX_OBJECT_COUNT = 256;

  private RecentOpenings() {}

  /**
   * Returns a mutable map to each request id's newest lease in the cached end of the log, or else
   * to an open one that no cleaner has marked. Its time grows with the open leases, so a round
   * calls it at most once.
   */
  static Map<Long, Long> findLeaseIds(TableState state, LogReader log) {
    Map<Long, Long> leaseIds = new HashMap<>();
    long ordinal = state.getHeader().getOpenedLeaseCount();
    for (int age = 0; age < MAX_OBJECT_COUNT && ordinal > 0; age++) {
      LogFile file = log.findCached(state.getSequence() - age);
      if (file == null) {
        break;
      }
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
        leaseIds.putIfAbsent(lease.getHolder().getRequestId(), lease.getId());
      }
    }
    return leaseIds;
  }
}
