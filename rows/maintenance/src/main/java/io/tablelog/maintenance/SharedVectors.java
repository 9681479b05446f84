package io.tablelog.maintenance;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.runtime.Futures;
import io.tablelog.jobs.FileGroups;
import io.tablelog.parquet.store.Transfers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A Puffin object names the location of each file whose vector it holds, and that of an imported
 * file can name a partition value. The object stays while any other file uses it.
 */
final class SharedVectors {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The length of the footer's JSON, the flags and the magic number. */
  private static final int TRAILER_BYTE_COUNT = 12;

  private static final int READ_CONCURRENCY = 8;
  private static final int MAX_LISTED_PARTITION_COUNT = 1000;

  private SharedVectors() {}

  /** Matches the partitions whose Puffin objects name an imported directory without live files. */
  static Predicate matchAffectedPartitions(Table table) {
    Snapshot head = table.getSnapshot();
    Set<String> liveDirectories = new HashSet<>();
    SetMultimap<String, Partition> partitionsByPuffinPath = HashMultimap.create();
    for (DataFile file : head.iterateFiles(Predicates.alwaysTrue())) {
      if (file.findUpload() == null) {
        liveDirectories.add(getDirectory(file.getPhysicalPath()));
      }
      file.findDeletionVector()
          .ifPresent(vector -> partitionsByPuffinPath.put(vector.path(), file.getPartition()));
    }
    Set<Partition> partitions = ConcurrentHashMap.newKeySet();
    var unused =
        Transfers.awaitResult(
            Futures.mapConcurrently(
                List.copyOf(partitionsByPuffinPath.keySet()),
                READ_CONCURRENCY,
                path ->
                    table
                        .getObjectStore()
                        .getObject(path)
                        .thenAccept(
                            puffin -> {
                              if (puffin.stream()
                                  .flatMap(object -> listLocations(path, object.bytes()).stream())
                                  .anyMatch(
                                      location ->
                                          !location.startsWith(table.getLocation() + "/")
                                              && !liveDirectories.contains(
                                                  getDirectory(location)))) {
                                partitions.addAll(partitionsByPuffinPath.get(path));
                              }
                            })));
    return partitions.isEmpty()
        ? Predicates.alwaysFalse()
        : partitions.size() > MAX_LISTED_PARTITION_COUNT
            ? Predicates.alwaysTrue()
            : FileGroups.matchPartitions(head.getDefinition(), partitions);
  }

  private static List<String> listLocations(String path, byte[] puffin) {
    try {
      int endOffset = puffin.length - TRAILER_BYTE_COUNT;
      int byteCount = ByteBuffer.wrap(puffin).order(ByteOrder.LITTLE_ENDIAN).getInt(endOffset);
      return JSON.readTree(puffin, endOffset - byteCount, byteCount)
          .findValuesAsText("referenced-data-file");
    } catch (IOException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new TablelogException(
          "The footer of Puffin object %s is damaged; purge without a filter".formatted(path), e);
    }
  }

  private static String getDirectory(String location) {
    return location.substring(0, location.lastIndexOf('/') + 1);
  }
}
