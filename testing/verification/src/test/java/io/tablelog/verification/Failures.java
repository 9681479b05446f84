package io.tablelog.verification;

import com.google.common.base.Throwables;
import io.tablelog.client.CommitRefusedException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.cleanup.ClockSkewException;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.StorageException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Separates the failures that faults and races may cause from those that show a defect. */
final class Failures {
  private Failures() {}

  static void checkExpected(EventLoop loop, Throwable wrapped) {
    Throwable failure = Futures.unwrapFailure(wrapped);
    loop.traceEvent(() -> "failure: " + failure);
    List<Throwable> chain = Throwables.getCausalChain(failure);
    if (chain.stream().anyMatch(Failures::isDefect)
        || chain.stream().noneMatch(Failures::isExpected)) {
      loop.reportViolation("unexpected failure: " + failure, failure);
    }
  }

  /** Runs until {@code future} has succeeded, or has failed for an expected reason. */
  static void ignoreExpected(EventLoop loop, CompletableFuture<?> future) {
    loop.awaitResult(
        future.exceptionally(
            failure -> {
              checkExpected(loop, failure);
              return null;
            }));
  }

  private static boolean isDefect(Throwable failure) {
    return failure instanceof ServiceException service
        && !OldClientService.isRejection(service)
        && (service.getCode() == ServiceException.Code.INTERNAL
            || service.getCode() == ServiceException.Code.INVALID_REQUEST);
  }

  private static boolean isExpected(Throwable failure) {
    return failure instanceof CommitRefusedException
        || failure instanceof TableNotFoundException
        || failure instanceof VersionUnavailableException
        || failure instanceof ClockSkewException
        || failure instanceof ServiceException
        || (failure instanceof StorageException storage && storage.isRetryable())
        // The protection model checks each deletion, so a data file is missing only rightly.
        || failure instanceof ObjectNotFoundException;
  }
}
