package io.tablelog.simulator.object;

import io.tablelog.simulator.replica.UnavailableException;
import io.tablelog.simulator.replication.Futures;
import io.tablelog.simulator.replication.UnknownOutcomeException;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request failure that the client receives as an S3 error. */
public final class S3Exception extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Logger LOG = LoggerFactory.getLogger(S3Exception.class);

  private final S3Error error;

  /** Records no stack trace: 404 and 412 are ordinary answers. */
  S3Exception(S3Error error, String message) {
    super(message, null, false, false);
    this.error = error;
  }

  /** Maps any failure to an S3 error. One whose outcome is unknown becomes a 5xx error. */
  public static S3Exception convertFailure(Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    if (cause instanceof S3Exception exception) {
      return exception;
    } else if (cause instanceof UnavailableException
        || cause instanceof RejectedExecutionException) {
      return S3Error.SERVICE_UNAVAILABLE.createException(String.valueOf(cause.getMessage()));
    } else if (!(cause instanceof UnknownOutcomeException)) {
      LOG.error("A request failed unexpectedly", cause);
    }
    return S3Error.INTERNAL_ERROR.createException(cause.toString());
  }

  public S3Error getError() {
    return error;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
