package io.tablelog.client.internal.support;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.core.format.LeaseHolder;
import java.time.Duration;

/**
 * The settings of an {@link AsyncCatalog}.
 *
 * @param owner labels this client's leases
 * @param holder this client's token fingerprint and host, which its leases record
 * @param leaseTimeout how long this process may be paused or cut off before cleanup may delete its
 *     uncommitted files
 * @param requestTimeout how long one request is retried
 */
public record ClientSettings(
    String owner, LeaseHolder holder, Duration leaseTimeout, Duration requestTimeout) {
  public static final Duration DEFAULT_LEASE_TIMEOUT = Duration.ofHours(1);
  public static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofMinutes(2);

  public ClientSettings {
    checkArgument(
        leaseTimeout.toMillis() > 0, "leaseTimeout=%s must be at least 1 ms", leaseTimeout);
    checkArgument(
        requestTimeout.toMillis() > 0, "requestTimeout=%s must be at least 1 ms", requestTimeout);
  }

  /** Creates the settings of a client with no token and an unknown host. */
  public ClientSettings(String owner, Duration leaseTimeout, Duration requestTimeout) {
    this(owner, LeaseHolder.getDefaultInstance(), leaseTimeout, requestTimeout);
  }
}
