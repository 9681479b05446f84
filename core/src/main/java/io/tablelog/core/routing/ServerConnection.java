package io.tablelog.core.routing;

import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The transport to one server. Transport errors have the code {@code SERVER_UNAVAILABLE}. */
public interface ServerConnection extends TableService {
  /** Succeeds if the server process takes requests. The server answers without using storage. */
  CompletableFuture<Void> pingServer(Duration timeout);
}
