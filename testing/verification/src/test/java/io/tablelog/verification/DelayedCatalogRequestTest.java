package io.tablelog.verification;

import static io.tablelog.verification.CatalogSimulation.DEFINITION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.SimulatedCatalogs;
import io.tablelog.core.catalog.CatalogState;
import io.tablelog.core.message.CommitRequest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A paused server resumes with a copy of a request that another server has answered. */
class DelayedCatalogRequestTest {
  private final CatalogSimulation simulation = new CatalogSimulation(0);
  private final EventLoop loop = simulation.loop;
  private final AsyncCatalog catalog = simulation.startProcess().catalog();

  @Test
  void refusesARenameAgainAfterTheNameBecameFree() {
    loop.awaitResult(catalog.createTable("a", DEFINITION));
    loop.awaitResult(catalog.createTable("b", DEFINITION));
    CommitRequest rename = expectRefusal(catalog.renameTable("a", "b"), "exists already");
    loop.awaitResult(catalog.dropTable("b"));

    loop.awaitResult(simulation.sendCopy(rename));

    assertThat(loop.awaitResult(catalog.listTables())).containsExactly("a");
  }

  @Test
  void refusesARenameAgainAfterTheNamespaceWasCreated() {
    loop.awaitResult(catalog.createTable("a", DEFINITION));
    CommitRequest rename = expectRefusal(catalog.renameTable("a", "sales.a"), "does not exist");
    loop.awaitResult(catalog.createNamespace("sales"));

    loop.awaitResult(simulation.sendCopy(rename));

    assertThat(loop.awaitResult(catalog.listTables())).containsExactly("a");
  }

  @Test
  void changesNoViewOrNamespaceTwice() {
    loop.awaitResult(catalog.dropNamespace("kept"));
    loop.awaitResult(catalog.createNamespace("kept"));
    loop.awaitResult(catalog.createNamespace("dropped"));
    loop.awaitResult(catalog.dropNamespace("dropped"));
    loop.awaitResult(SimulatedCatalogs.createView(catalog, "kept.v"));
    var unused = expectRefusal(SimulatedCatalogs.createView(catalog, "kept.v"), "exists already");
    unused = expectRefusal(catalog.dropNamespace("kept"), "is not empty");
    loop.awaitResult(SimulatedCatalogs.dropView(catalog, "kept.v"));

    for (CommitRequest request : simulation.requests) {
      loop.awaitResult(simulation.sendCopy(request));

      CatalogState state =
          loop.awaitResult(simulation.startProcess().engines().getCatalogLog().readState());
      assertThat(state.listNamespaces()).containsExactly("default", "kept");
      assertThat(state.listViews()).isEmpty();
    }
  }

  private CommitRequest expectRefusal(CompletableFuture<?> operation, String message) {
    assertThatThrownBy(() -> loop.awaitResult(operation)).hasMessageContaining(message);
    return Iterables.getLast(simulation.requests);
  }
}
