package io.tablelog.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.storage.s3.EndpointBalancer.Endpoint;
import java.net.URI;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EndpointBalancerTest {
  @Test
  void rotatesOverEndpointsWithoutPendingRequest() {
    EndpointBalancer balancer =
        new EndpointBalancer(Stream.of("a", "b", "c").map(URI::create).toList());
    Endpoint stalledEndpoint = balancer.acquireEndpoint();
    Set<Endpoint> chosenEndpoints = new HashSet<>();
    for (int index = 0; index < 10; index++) {
      Endpoint endpoint = balancer.acquireEndpoint();
      chosenEndpoints.add(endpoint);
      balancer.releaseEndpoint(endpoint, true);
    }
    assertThat(chosenEndpoints).hasSize(2).doesNotContain(stalledEndpoint);
  }
}
