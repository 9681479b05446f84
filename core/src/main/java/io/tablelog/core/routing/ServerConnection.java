package io.tablelog.core.routing;

import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The transport to one server. Transport errors have the code {@code SERVER_UNAVAILABLE}. */
public interface ServerConnection extends TableService {
  /**
   * Succeeds if the server process takes requests, and yields its uptime if it reports one. The
   * server answers without using storage.
   */
  CompletableFuture<Optional<Duration>> pingServer(Duration timeout);
}
