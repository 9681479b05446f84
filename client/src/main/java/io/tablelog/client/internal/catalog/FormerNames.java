package io.tablelog.client.internal.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.internal.replica.Replica;
import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.TableNaming;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.service.TableNames;
import io.tablelog.storage.ObjectStore;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Reads the names that a directory has given up from its log, which never loses one. */
final class FormerNames {
  private final String directory;
  private final Map<String, Long> lastVersions = new TreeMap<>();
  private TableNaming naming = TableNaming.getDefaultInstance();

  private FormerNames(String directory) {
    this.directory = directory;
  }

  /**
   * Reads the log up to the last rename or release of {@code table}, and maps each name to the last
   * version before the rename or drop that ended it.
   */
  static CompletableFuture<Map<String, Long>> readLastVersions(
      ObjectStore warehouse, DirectoryHead table) {
    if (table.getRenameCount() == 0) {
      return completedFuture(Map.of());
    }
    FormerNames names = new FormerNames(table.directory());
    ObjectStore store = new Replica(warehouse, table.directory()).getStore();
    return new LogReader(table.directory(), store, new LogCache(0))
        .visitRange(
            1,
            table.head().getLogSequence(),
            file -> {
              names.applyFile(file);
              return completedFuture(names.naming.getRenameCount() < table.getRenameCount());
            })
        .thenApply(unused -> names.lastVersions);
  }

  private void applyFile(LogFile file) {
    for (LogRecord record : file.body().getRecordsList()) {
      Entry entry = record.getEntry();
      if (entry.hasNaming() || entry.hasDrop()) {
        lastVersions.put(
            TableNames.resolveNaming(directory, naming).getName(), entry.getVersion() - 1);
      }
      if (entry.hasNaming()) {
        naming = entry.getNaming();
      } else if (record.hasSetNaming()) {
        naming = record.getSetNaming();
      }
    }
  }
}
