package io.tablelog.jobs;

import io.tablelog.client.Table;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.storage.StorageException;
import java.util.function.Supplier;

/** Gives a job's own storage requests the exceptions of the client's requests. */
public final class StorageFailures {
  private StorageFailures() {}

  public static <T> T callTranslated(Supplier<T> operation) {
    try {
      return operation.get();
    } catch (StorageException failure) {
      throw translateFailure(failure);
    }
  }

  /** Maps a failure of storage or of the core to a public exception. */
  public static RuntimeException translateFailure(RuntimeException failure) {
    return Failures.translateFailure(failure);
  }

  /**
   * Like {@link #callTranslated}, for an operation that reads the files of {@code version} without
   * a pin.
   *
   * @throws VersionUnavailableException if the operation fails and {@code version} has expired
   */
  public static <T> T readVersion(Table table, long version, Supplier<T> operation) {
    try {
      return callTranslated(operation);
    } catch (TableUnavailableException outage) {
      throw outage;
    } catch (TablelogException failure) {
      checkRetention(table, version);
      throw failure;
    }
  }

  /** Throws {@link VersionUnavailableException} if cleanup may have deleted the version's files. */
  private static void checkRetention(Table table, long version) {
    if (version < table.getSnapshot().getOldestRetainedVersion()) {
      // A version from before an undrop may still be retained.
      var unused = table.getSnapshotAt(version);
    }
  }
}
