package io.tablelog.simulator.admin;

import io.tablelog.simulator.fault.Faults;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.simulator.fault.RequestKind;
import java.util.Map;

/**
 * The state of one node.
 *
 * @param ready whether it has caught up and votes; a node outside every group is always ready
 * @param requestCounts the S3 requests that it has received since it started
 * @param uploadedByteCounts the bodies of those requests, for keys in a directory {@code log} or
 *     {@code data}, and for {@code other} keys
 * @param syncCount the batches that its replica has written, each with one fsync
 */
public record NodeStatus(
    int nodeIndex,
    boolean ready,
    LatencyProfile profile,
    Faults faults,
    Map<RequestKind, Long> requestCounts,
    Map<String, Long> uploadedByteCounts,
    long syncCount) {

  public long countRequests() {
    return requestCounts.values().stream().mapToLong(Long::longValue).sum();
  }
}
