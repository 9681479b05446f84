package io.tablelog.core.commit;

import com.google.common.collect.Lists;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.TableState;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the requests that opened recent leases. The state lacks those of closed leases, and all of
 * format version 1.
 */
final class RecentOpenings {
  private static final int MAX_OBJECT_COUNT = 256;

  private RecentOpenings() {}

  /** Returns a mutable map to each request id's newest lease, from the cached end of the log. */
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
    return leaseIds;
  }
}
