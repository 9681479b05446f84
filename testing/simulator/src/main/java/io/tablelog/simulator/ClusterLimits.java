package io.tablelog.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import io.tablelog.simulator.admin.AdminProtocol;
import io.tablelog.simulator.fault.FaultInjector;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.simulator.fault.PrefixLimits;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Counts all operations on the first node, because S3's limits do not depend on the endpoint. A
 * node that cannot reach the first one counts its own operations against the whole limit.
 */
final class ClusterLimits implements PrefixLimits {
  private static final int COUNTING_NODE_INDEX = 0;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final int nodeIndex;
  private final FaultInjector injector;
  private final Supplier<AdminTransport> transport;

  ClusterLimits(int nodeIndex, List<URI> endpoints, FaultInjector injector) {
    this.nodeIndex = nodeIndex;
    this.injector = injector;
    this.transport = Suppliers.memoize(() -> new AdminTransport(endpoints));
  }

  @Override
  public CompletableFuture<Integer> admitOperations(Demand demand) {
    if (injector.getProfile() != LatencyProfile.S3_THROTTLED) {
      return completedFuture(demand.operationCount());
    }
    if (nodeIndex == COUNTING_NODE_INDEX
        || injector.isPartitioned(nodeIndex, COUNTING_NODE_INDEX)) {
      return completedFuture(injector.admitOperations(demand));
    }
    byte[] request = AdminProtocol.encodeMessage(demand);
    return transport
        .get()
        .callNode(COUNTING_NODE_INDEX, "POST", AdminProtocol.ADMISSIONS, request, TIMEOUT)
        .thenApply(response -> AdminProtocol.decodeMessage(response, Integer.class))
        .exceptionally(unreachable -> injector.admitOperations(demand));
  }
}
