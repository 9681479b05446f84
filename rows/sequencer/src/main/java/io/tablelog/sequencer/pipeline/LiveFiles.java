package io.tablelog.sequencer.pipeline;

import io.tablelog.client.Change;
import io.tablelog.client.Snapshot;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.format.TableFormat;
import io.tablelog.core.schema.TableDefinition;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Files of one committed version: all those of the regions that have been scanned, and all that
 * were added since the list began. Not thread-safe.
 */
final class LiveFiles {
  /** The regions of {@link FileScope} whose files are all here. */
  final Set<Partition> completeRegions = new HashSet<>();

  /** The regions with too many files, of which each scope scans its own. */
  final Set<Partition> oversizedRegions = new HashSet<>();

  /** The scopes that were scanned with their own predicate. */
  final Set<FileScope> scannedScopes = Collections.newSetFromMap(new WeakHashMap<>());

  /** The format of the last snapshot that was read. It only gains features. */
  TableFormat format;

  private final Map<Partition, Map<String, DataFile>> filesByPartition = new HashMap<>();
  private TableDefinition definition;
  private long version;
  private int fileCount;

  LiveFiles(Snapshot snapshot) {
    version = snapshot.getVersion();
    definition = snapshot.getDefinition();
    format = snapshot.getFormat();
  }

  long getVersion() {
    return version;
  }

  TableDefinition getDefinition() {
    return definition;
  }

  int getFileCount() {
    return fileCount;
  }

  /** Returns the current description of the path of {@code file}, or null. */
  @Nullable DataFile findFile(DataFile file) {
    return filesByPartition.getOrDefault(file.getPartition(), Map.of()).get(file.getPhysicalPath());
  }

  /** Returns a new map, by path, of the files whose partitions match. */
  Map<String, DataFile> selectFiles(Predicate<Partition> isSelected) {
    Map<String, DataFile> selected = new HashMap<>();
    filesByPartition.forEach(
        (partition, files) -> {
          if (isSelected.test(partition)) {
            selected.putAll(files);
          }
        });
    return selected;
  }

  /** Adds a file of this version, unless it is here with all its statistics. */
  void addScannedFile(DataFile file) {
    DataFile known = findFile(file);
    if (known == null || known.omitsStatistics()) {
      putFile(file);
    }
  }

  private void putFile(DataFile file) {
    // A description shares the bytes of its whole list.
    DataFile replaced =
        filesByPartition
            .computeIfAbsent(file.getPartition(), unused -> new HashMap<>())
            .put(file.getPhysicalPath(), DataFile.fromBytes(file.toBytes()));
    fileCount += replaced == null ? 1 : 0;
  }

  /** Moves to the version of {@code change}, which is the next one. */
  void applyChange(Change change) {
    version = change.entry().version();
    if (change.entry().definition().isPresent()) {
      definition = change.entry().definition().get();
      // Another key needs other statistics, and has another shared region.
      filesByPartition.clear();
      completeRegions.clear();
      scannedScopes.clear();
      fileCount = 0;
    }
    Map<String, @Nullable DataFile> removedByPath = new HashMap<>();
    for (DataFile file : change.removedFiles()) {
      removedByPath.put(file.getPhysicalPath(), removeFile(file));
    }
    for (DataFile file : change.addedFiles()) {
      DataFile replaced = removedByPath.get(file.getPhysicalPath());
      // An addition that only extends a vector has no statistics.
      putFile(
          replaced != null && file.omitsStatistics() && file.hasContentOf(replaced)
              ? file.withStatisticsOf(replaced)
              : file);
    }
  }

  private @Nullable DataFile removeFile(DataFile file) {
    Partition partition = file.getPartition();
    Map<String, DataFile> files = filesByPartition.get(partition);
    DataFile removed = files == null ? null : files.remove(file.getPhysicalPath());
    if (files != null && files.isEmpty()) {
      filesByPartition.remove(partition);
    }
    fileCount -= removed == null ? 0 : 1;
    return removed;
  }
}
