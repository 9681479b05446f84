package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.service.Right;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.server.access.AccessPolicy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerProcessTest {
  @ParameterizedTest
  @CsvSource({"WRITE, WRITE", "READ, WRITE", "WRITE, READ"})
  void usesServersWhateverTheRightsOfItsToken(Right defaultRight, Right tableRight) {
    AccessPolicy policy =
        AccessPolicy.of(
            List.of(
                new AccessPolicy.Grant(
                    "server",
                    LeaseHolders.hashToken("secret"),
                    Map.of("*", defaultRight, "t", tableRight))));
    ServerSettings settings =
        ServerSettings.builder("/warehouse")
            .setWorkerCommand(List.of("worker"))
            .setPeerSecurity(
                new ConnectionSecurity(Optional.of("secret"), Optional.empty(), Optional.empty()))
            .build();

    ProcessBuilder builder =
        new WorkerProcess(settings, List.of("a:7400"), () -> {}).createBuilder(policy);

    assertThat(builder.command()).containsExactly("worker");
    assertThat(builder.environment().get("TABLELOG_SERVERS")).isEqualTo("a:7400");
    assertThat(builder.environment().get("TABLELOG_TOKEN")).isEqualTo("secret");
  }
}
