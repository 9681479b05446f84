package io.tablelog.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.InetAddresses;
import java.nio.file.Path;
import java.util.Optional;

/**
 * How a client identifies itself and verifies servers.
 *
 * @param usesTls when empty, TLS is used if there are trusted certificates, or if a token would
 *     otherwise leave the host in plain text
 * @param trustedCertificates a PEM file; when empty, the JVM's trust store
 */
public record ConnectionSecurity(
    Optional<String> token, Optional<Boolean> usesTls, Optional<Path> trustedCertificates) {
  public static final ConnectionSecurity NONE =
      new ConnectionSecurity(Optional.empty(), Optional.empty(), Optional.empty());

  public ConnectionSecurity {
    checkArgument(
        token.orElse("").chars().allMatch(character -> character > ' ' && character <= '~'),
        "The token must consist of printable ASCII characters");
  }

  /**
   * Returns whether an address that the warehouse lists may be called. Whoever can write that list
   * can also get a public certificate for a host of their own, so a token needs trusted
   * certificates.
   */
  public boolean permitsListedServers() {
    return token.isEmpty() || (trustedCertificates.isPresent() && usesTls.orElse(true));
  }

  boolean requiresTls(String host) {
    boolean isLoopback =
        host.equals("localhost")
            || (InetAddresses.isInetAddress(host)
                && InetAddresses.forString(host).isLoopbackAddress());
    return usesTls.orElse(trustedCertificates.isPresent() || (token.isPresent() && !isLoopback));
  }

  @Override
  public String toString() {
    return "ConnectionSecurity[usesTls=%s, trustedCertificates=%s]"
        .formatted(usesTls, trustedCertificates);
  }
}
