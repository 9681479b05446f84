package io.tablelog.core.lease;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.net.URLEncoder;
import java.util.Optional;

/**
 * Suffixes of a lease's {@code owner} that tell a server who may use the lease. They are part of
 * that text because a new field would change the state digest, which older readers check.
 */
public final class LeaseOwners {
  private static final int TOKEN_DIGIT_COUNT = 12;

  private LeaseOwners() {}

  /** Returns the suffix that a server appends when {@code principal} opens a lease. */
  public static String formatPrincipalSuffix(String principal) {
    return " [principal " + URLEncoder.encode(principal, UTF_8) + "]";
  }

  /** Returns the suffix of the token for which {@link #hashToken} returns {@code tokenHash}. */
  public static String formatTokenSuffix(String tokenHash) {
    return " [token " + hashToken(tokenHash).substring(0, TOKEN_DIGIT_COUNT) + "]";
  }

  /**
   * Appends the suffix of {@code token}, by which a server recognises a lease that its holder
   * opened in direct mode.
   */
  public static String appendTokenSuffix(String owner, Optional<String> token) {
    return owner + token.map(text -> formatTokenSuffix(hashToken(text))).orElse("");
  }

  /** Returns the SHA-256 of {@code token}, in lowercase hexadecimal. */
  public static String hashToken(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }
}
