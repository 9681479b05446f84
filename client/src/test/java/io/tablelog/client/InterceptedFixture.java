package io.tablelog.client;

import io.tablelog.client.internal.support.ClientSettings;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableBackend;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;

/** Adds a second catalog, whose commits and reads pass through replaceable handlers. */
abstract class InterceptedFixture extends DirectModeFixture {
  final EnginePool pool =
      new EnginePool(store, SystemScheduler.getInstance(), EngineSettings.createDefault());
  volatile Function<CommitRequest, CompletableFuture<CommitResponse>> commitHandler =
      pool::submitCommit;
  volatile Function<ReadRequest, CompletableFuture<ReadResponse>> readHandler = pool::readSnapshot;
  volatile Function<ChangesRequest, CompletableFuture<ChangesResponse>> changesHandler =
      pool::readChanges;
  final AsyncCatalog intercepted =
      new AsyncCatalog(
          SystemScheduler.getInstance(),
          store,
          new InterceptedService(),
          new ClientSettings("test", Duration.ofHours(1), Duration.ofMinutes(1)));

  @AfterEach
  final void closePool() {
    commitHandler = pool::submitCommit;
    intercepted.close().thenCompose(unused -> pool.shutDown()).join();
  }

  final class InterceptedService implements TableBackend {
    @Override
    public CompletableFuture<CommitResponse> submitCommit(
        CommitRequest request, RequestContext context) {
      return commitHandler.apply(request);
    }

    @Override
    public CompletableFuture<ReadResponse> readSnapshot(
        ReadRequest request, RequestContext context) {
      return readHandler.apply(request);
    }

    @Override
    public CompletableFuture<ConflictResponse> checkConflicts(
        CommitRequest request, RequestContext context) {
      return pool.checkConflicts(request);
    }

    @Override
    public CompletableFuture<ChangesResponse> readChanges(
        ChangesRequest request, RequestContext context) {
      return changesHandler.apply(request);
    }
  }
}
