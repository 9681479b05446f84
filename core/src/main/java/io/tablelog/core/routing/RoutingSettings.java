package io.tablelog.core.routing;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * How a client spreads its requests.
 *
 * @param readServerCount how many servers share a table's reads
 * @param silenceTimeout how long a server with a pending request may answer nothing, not even a
 *     ping, before requests go to the next server. False alarms lengthen it for a while.
 * @param fallbackDelay how long all servers must have been lost before a request other than a
 *     renewal uses storage directly. Servers restart in less time than their clients need to load a
 *     table.
 */
public record RoutingSettings(
    int readServerCount, Duration silenceTimeout, Duration fallbackDelay) {
  public static final RoutingSettings DEFAULT =
      new RoutingSettings(2, Duration.ofMillis(200), Duration.ofSeconds(10));

  public RoutingSettings {
    checkArgument(readServerCount > 0, "readServerCount=%s must be positive", readServerCount);
    checkArgument(
        silenceTimeout.toMillis() > 0, "silenceTimeout=%s must be at least 1 ms", silenceTimeout);
  }
}
