package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.AsyncTable;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormatUpgradeTest extends ScenarioTest {
  @Override
  Cluster.Client startCreator() {
    List.of("a", "b", "c").forEach(cluster::startServer);
    return cluster.startOldClient("creator", false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void refusesWhileAnyServerImplementsOnlyVersion1(String address) {
    TableService old = cluster.servers.get(address).engines();
    Cluster.Client client =
        cluster.startClient(
            "client", true, service -> service.equals(old) ? omitFormat(service) : service);
    AsyncTable table = loop.awaitResult(client.catalog().loadTable(Cluster.TABLE));

    assertThatThrownBy(() -> loop.awaitResult(table.upgradeFormat()))
        .hasMessageContaining("Server " + address + " implements only format version 1");
    assertThat(model.format.isUpgraded()).isFalse();
  }

  @Test
  void refusesWhileAServerIsUnreachable() {
    cluster.servers.get("b").node().crashNode();
    assertFailure(openTable().table.upgradeFormat(), TableUnavailableException.class);
    assertThat(model.format.isUpgraded()).isFalse();

    cluster.startServer("b");
    assertThat(loop.awaitResult(openTable().table.upgradeFormat())).isTrue();
  }

  private static TableService omitFormat(TableService service) {
    return new TableService() {
      @Override
      @SuppressWarnings("unchecked") // The response keeps its type.
      public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
        return service
            .sendRequest(request, context)
            .thenApply(
                response ->
                    response instanceof ReadResponse head
                        ? (R) head.toBuilder().clearFormat().build()
                        : response);
      }
    };
  }
}
