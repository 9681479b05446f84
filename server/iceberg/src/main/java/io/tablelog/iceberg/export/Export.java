package io.tablelog.iceberg.export;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.format.DeleteObject;
import io.tablelog.core.format.ExportSegment;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.iceberg.metadata.IcebergLayout;
import io.tablelog.iceberg.metadata.SnapshotHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The manifests of one version. Immutable.
 *
 * @param segments by ascending key. Together their ranges cover all keys.
 * @param recentFiles the added files that are in no segment yet, sorted
 * @param recentManifests the manifests of {@code recentFiles}, one pair for each hot partition and
 *     each range between those
 * @param history ends with this version's snapshot
 */
record Export(
    IcebergLayout layout,
    List<ExportSegment> segments,
    List<DataFile> recentFiles,
    List<ExportSegment> recentManifests,
    SnapshotHistory history) {

  /** Creates an export whose files are all in its segments. */
  Export(IcebergLayout layout, List<ExportSegment> segments, SnapshotHistory history) {
    this(layout, segments, List.of(), List.of(), history);
  }

  long getVersion() {
    return history.getCurrent().getVersion();
  }

  long getFileCount() {
    return recentFiles.size()
        + segments.stream().mapToLong(segment -> segment.getData().getFileCount()).sum();
  }

  /** Returns the index of the segment whose range has {@code file}; 0 if there is no segment. */
  int findSegment(DataFile file) {
    int index =
        Collections.binarySearch(
            Lists.transform(segments, ExportSegment::getFirstKey),
            ByteString.copyFrom(file.getSortKey()),
            ByteString.unsignedLexicographicalComparator());
    return index >= 0 ? index : Math.max(0, -index - 2);
  }

  /** Returns the partitions for which a segment is reserved. */
  Set<Partition> listHotPartitions() {
    return segments.stream()
        .map(ExportSegment::getHotPartition)
        .filter(key -> !key.isEmpty())
        .map(key -> Partition.fromSortKey(key.toByteArray()))
        .collect(Collectors.toSet());
  }

  /** Returns the keys of the shared delete objects that this version's manifests name. */
  List<String> listDeleteObjectKeys() {
    return Stream.concat(segments.stream(), recentManifests.stream())
        .flatMap(segment -> segment.getDeletes().getDeleteObjectsList().stream())
        .map(DeleteObject::getKey)
        .toList();
  }

  /** Returns the keys of this version's manifest list, manifests and shared delete objects. */
  List<String> listKeys() {
    List<String> keys = new ArrayList<>(List.of(history.getCurrent().getManifestListKey()));
    for (List<ExportSegment> part : List.of(segments, recentManifests)) {
      ExportKeys.listManifests(part).forEach(manifest -> keys.add(manifest.getKey()));
    }
    keys.addAll(listDeleteObjectKeys());
    return keys;
  }
}
