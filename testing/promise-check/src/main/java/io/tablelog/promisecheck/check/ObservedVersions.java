package io.tablelog.promisecheck.check;

import io.tablelog.promisecheck.history.Call;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest version that some calls had returned, as a function of time. */
final class ObservedVersions {
  private final NavigableMap<Long, Long> versionsByNanos = new TreeMap<>();

  ObservedVersions(List<Call> calls) {
    long highestVersion = 0;
    for (Call call : calls.stream().sorted(Comparator.comparingLong(Call::endNanos)).toList()) {
      if (call.response().version() > highestVersion) {
        highestVersion = call.response().version();
        versionsByNanos.put(call.endNanos(), highestVersion);
      }
    }
  }

  long getHighestBefore(long nanos) {
    Map.Entry<Long, Long> entry = versionsByNanos.lowerEntry(nanos);
    return entry == null ? 0 : entry.getValue();
  }
}
