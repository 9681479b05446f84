package io.tablelog.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.storage.s3.EndpointBalancer.Endpoint;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EndpointBalancerTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final EndpointBalancer<URI> balancer =
      new EndpointBalancer<>(Stream.of("a", "b", "c").map(URI::create).toList(), nowNanos::get);

  @Test
  void sendsNoRequestOfBurstToSilentEndpoint() {
    Endpoint<URI> silentEndpoint = balancer.acquireEndpoint();
    nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
    assertThat(Stream.generate(balancer::acquireEndpoint).limit(30)).doesNotContain(silentEndpoint);

    balancer.releaseEndpoint(silentEndpoint, false);
    assertThat(balancer.acquireEndpoint()).isNotSameAs(silentEndpoint);
    nowNanos.addAndGet(Duration.ofSeconds(3).toNanos());
    assertThat(balancer.acquireEndpoint()).isSameAs(silentEndpoint);
  }

  @Test
  void prefersSilentEndpointToFailedOne() {
    List<Endpoint<URI>> busyEndpoints =
        Stream.generate(balancer::acquireEndpoint).limit(3).toList();
    nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
    balancer.releaseEndpoint(busyEndpoints.get(0), false);
    assertThat(balancer.acquireEndpoint()).isIn(busyEndpoints.subList(1, 3));
  }

  @Test
  void rotatesOverEndpointsWithoutPendingRequest() {
    Endpoint<URI> stalledEndpoint = balancer.acquireEndpoint();
    Set<Endpoint<URI>> chosenEndpoints = new HashSet<>();
    for (int index = 0; index < 10; index++) {
      Endpoint<URI> endpoint = balancer.acquireEndpoint();
      chosenEndpoints.add(endpoint);
      balancer.releaseEndpoint(endpoint, true);
    }
    assertThat(chosenEndpoints).hasSize(2).doesNotContain(stalledEndpoint);
  }
}
