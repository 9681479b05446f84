package io.tablelog.jobs.compaction;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The files that streams add between a plan and its copy. Opening and declaring a transaction takes
 * as long as a short compaction, so its groups take these files too.
 *
 * @param planVersion the version from which the groups were selected
 */
record NewFiles(long planVersion, Predicate<DataFile> isEligible) {
  /** Adds each partition's new {@code liveFiles} to its first group, while that stays short. */
  List<FileGroup> extendGroups(
      List<FileGroup> groups,
      Collection<DataFile> liveFiles,
      LeaseClaims otherClaims,
      TableDefinition definition) {
    // An upgrade gives the planned files a later version too.
    Set<DataFile> plannedFiles =
        groups.stream().flatMap(group -> group.files().stream()).collect(Collectors.toSet());
    Map<Partition, List<DataFile>> filesByPartition =
        liveFiles.stream()
            .filter(file -> file.getAttributes().addedVersion().orElse(0) > planVersion)
            .filter(file -> !plannedFiles.contains(file))
            .filter(file -> isEligible.test(file) && !otherClaims.isDeclared(file))
            .filter(file -> !otherClaims.isLeftToSequencer(file, definition))
            .sorted(CompactionPlanner.WRITE_ORDER)
            .collect(Collectors.groupingBy(DataFile::getPartition));
    List<FileGroup> extended = new ArrayList<>();
    for (FileGroup group : groups) {
      List<DataFile> files = new ArrayList<>(group.files());
      long remainingByteCount = WorkKind.MAX_SHORT_BYTE_COUNT;
      for (DataFile file : filesByPartition.getOrDefault(group.getPartition(), List.of())) {
        if (file.getByteCount() <= remainingByteCount) {
          files.add(file);
          remainingByteCount -= file.getByteCount();
        }
      }
      filesByPartition.remove(group.getPartition());
      extended.add(new FileGroup(files));
    }
    return extended;
  }
}
