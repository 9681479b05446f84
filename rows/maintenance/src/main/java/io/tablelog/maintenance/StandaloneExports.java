package io.tablelog.maintenance;

import static com.google.common.base.Preconditions.checkArgument;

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
  Optional<ErasureDelay> findDelay(String tableName) {
    if (listFirstKeys(tableName).isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new ErasureDelay(
            ErasureDelay.Cause.STANDALONE_EXPORT,
            0,
            "The standalone Iceberg export in %s may hold values of the deleted rows; unless another catalog uses it, purge with --delete-standalone-export"
                .formatted(store.getLocation(getPrefix(tableName)))));
  }

  void deleteExports(String tableName) {
    for (List<String> keys = listFirstKeys(tableName);
        !keys.isEmpty();
        keys = listFirstKeys(tableName)) {
      Transfers.awaitResult(store.deleteObjects(keys));
    }
  }

  private List<String> listFirstKeys(String tableName) {
    return Transfers.awaitResult(store.listObjects(getPrefix(tableName), "")).objects().stream()
        .map(ObjectInfo::key)
        .toList();
  }

  private static String getPrefix(String tableName) {
    checkArgument(TableNames.isValid(tableName), "'%s' is not a table name", tableName);
    return tableName + "/" + ExportKeys.STANDALONE_PREFIX;
  }
}
