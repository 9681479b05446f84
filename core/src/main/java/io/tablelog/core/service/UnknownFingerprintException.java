package io.tablelog.core.service;

/**
 * The cause of a {@link ServiceException} for a request whose lease names a token that its
 * incomplete principals lack. Nothing was logged.
 */
public final class UnknownFingerprintException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnknownFingerprintException(long leaseId) {
    super("The principal of leaseId=%d has not been read from storage yet".formatted(leaseId));
  }
}
