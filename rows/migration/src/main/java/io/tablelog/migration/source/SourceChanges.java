package io.tablelog.migration.source;

import io.tablelog.core.file.Partition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The difference between two states of a source.
 *
 * @param liveFiles at least the files that are new, or whose deleted rows have changed
 * @param removedPaths the paths that are no longer live, each with its partition if that is known
 * @param formerPaths paths that the earlier state has, if {@code fileCount} is absent
 * @param fileCount the number of all live files, if the source's metadata has it
 */
public record SourceChanges(
    List<SourceFile> liveFiles,
    Map<String, Optional<Partition>> removedPaths,
    Set<String> formerPaths,
    OptionalLong fileCount) {}
