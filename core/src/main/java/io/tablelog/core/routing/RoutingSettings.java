package io.tablelog.core.routing;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * How a client spreads its requests.
 *
 * @param readServerCount how many of a table's top-ranked servers share its reads
 * @param silenceTimeout how long a server with a pending request may answer nothing, not even a
 *     ping, before requests go to the next server. Twice the measured ping time is added.
 */
public record RoutingSettings(int readServerCount, Duration silenceTimeout) {
  public static final RoutingSettings DEFAULT = new RoutingSettings(2, Duration.ofMillis(300));

  public RoutingSettings {
    checkArgument(readServerCount > 0, "readServerCount=%s must be positive", readServerCount);
    checkArgument(
        silenceTimeout.toMillis() > 0, "silenceTimeout=%s must be at least 1 ms", silenceTimeout);
  }
}
