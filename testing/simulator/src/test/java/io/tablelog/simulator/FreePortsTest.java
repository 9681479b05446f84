package io.tablelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class FreePortsTest {
  @Test
  void givesTwoClustersDifferentPortsBeforeEitherListens() {
    // Without reservations, two such samples share about 10 ports.
    assertThat(FreePorts.reserveEndpoints(450))
        .doesNotContainAnyElementsOf(FreePorts.reserveEndpoints(450));
  }

  @Test
  void keepsPortReservedBetweenRunsOfItsServer() throws IOException {
    URI endpoint = FreePorts.reserveEndpoints(1).get(0);
    InetSocketAddress address = new InetSocketAddress(endpoint.getHost(), endpoint.getPort());
    for (int run = 0; run < 2; run++) {
      try (Socket other = new Socket()) {
        assertThatThrownBy(() -> other.bind(address)).isInstanceOf(BindException.class);
      }
      assertThat(FreePorts.reserveFormerPort(endpoint.getPort())).isTrue();
      try (ServerSocket server = new ServerSocket()) {
        server.bind(address);
        assertThat(FreePorts.reserveFormerPort(endpoint.getPort())).isFalse();
      }
    }
  }
}
