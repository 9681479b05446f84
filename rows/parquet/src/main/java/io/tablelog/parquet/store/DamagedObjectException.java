package io.tablelog.parquet.store;

import io.tablelog.client.TablelogException;
import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.StorageException;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** An object of a table cannot be decoded. A retry will not help. */
public final class DamagedObjectException extends TablelogException {
  private static final long serialVersionUID = 1;

  private DamagedObjectException(String objectName, Exception cause) {
    super(
        "%s is missing or damaged: %s"
            .formatted(objectName, Objects.requireNonNullElse(cause.getMessage(), cause)),
        cause);
  }

  /** Attributes {@code failure} to the object, unless the store or an interrupt caused it. */
  public static RuntimeException explainFailure(String objectName, Exception failure) {
    boolean hasOtherCause =
        failure instanceof TablelogException
            || failure instanceof CancellationException
            || failure instanceof StorageException;
    return hasOtherCause
        ? (RuntimeException) failure
        : new DamagedObjectException(objectName, failure);
  }

  /** Applies {@link #explainFailure(String, Exception)} to the failure of {@code read}. */
  public static <T> CompletableFuture<T> explainFailure(
      String objectName, CompletableFuture<T> read) {
    return Futures.recoverFailure(
        read,
        Exception.class,
        failure -> CompletableFuture.failedFuture(explainFailure(objectName, failure)));
  }
}
