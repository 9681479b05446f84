package io.tablelog.jobs;

import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.storage.StorageException;
import java.util.function.Supplier;

/** Gives a job's own storage requests the exceptions of the client's requests. */
public final class StorageFailures {
  private StorageFailures() {}

  public static <T> T callTranslated(Supplier<T> operation) {
    try {
      return operation.get();
    } catch (StorageException failure) {
      String message = String.valueOf(failure.getMessage());
      throw failure.isRetryable()
          ? new TableUnavailableException(message, failure)
          : new TablelogException(message, failure);
    }
  }
}
