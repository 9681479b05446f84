package io.tablelog.maintenance;

import io.tablelog.core.cleanup.ErasureDelay;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import java.util.List;
import java.util.Optional;

/**
 * The standalone Iceberg exports in a warehouse's {@code store}. An abandoned export has the same
 * objects as one that another catalog has registered, so only an explicit request deletes one.
 */
record StandaloneExports(ObjectStore store) {
  Optional<ErasureDelay> findDelay(String directory) {
    if (listFirstKeys(directory).isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new ErasureDelay(
            ErasureDelay.Cause.STANDALONE_EXPORT,
            0,
            "The standalone Iceberg export in %s may hold values of the deleted rows; unless another catalog uses it, run `tablelog purge %s --delete-standalone-export`"
                .formatted(
                    store.getLocation(getPrefix(directory)),
                    TableNames.referToDirectory(directory))));
  }

  void deleteExports(String directory) {
    for (List<String> keys = listFirstKeys(directory);
        !keys.isEmpty();
        keys = listFirstKeys(directory)) {
      Transfers.awaitResult(store.deleteObjects(keys));
    }
  }

  private List<String> listFirstKeys(String directory) {
    return Transfers.awaitResult(store.listObjects(getPrefix(directory), "")).objects().stream()
        .map(ObjectInfo::key)
        .toList();
  }

  private static String getPrefix(String directory) {
    return TableNames.validateDirectory(directory) + "/" + ExportKeys.STANDALONE_PREFIX;
  }
}
