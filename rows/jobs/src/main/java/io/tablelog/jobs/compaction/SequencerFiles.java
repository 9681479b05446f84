package io.tablelog.jobs.compaction;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import java.time.Duration;
import java.util.List;

/**
 * Divides the merging of small files between a sequencer and the maintenance workers. A sequencer
 * merges those that it uploaded under a lease that is still open, because its next group is about
 * to change their vectors. Internal to Tablelog's modules.
 */
public final class SequencerFiles {
  /** A larger file goes to the workers at once. */
  public static final long MAX_BYTE_COUNT = 8 << 20;

  /** By then, a file's lease has been replaced. */
  public static final Duration MAX_AGE = Duration.ofMinutes(2);

  /** Each commit renews the lease. A sequencer that has had none for this long merges nothing. */
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  private SequencerFiles() {}

  /** Returns whether the sequencer that uploaded {@code file} merges it. */
  public static boolean isMergeable(DataFile file, TableDefinition definition) {
    return file.getByteCount()
            <= Math.min(MAX_BYTE_COUNT, TableProperties.getTargetByteCount(definition) / 2)
        && !MarkerFiles.isMarkerFile(file);
  }

  /** Returns those of one partition's mergeable {@code files} that are due, which may be none. */
  public static List<DataFile> selectMerge(List<DataFile> files, int maxFileCount) {
    return MergePolicy.selectStreamedFiles(files, 2 * MAX_BYTE_COUNT).stream()
        .limit(maxFileCount)
        .sorted(CompactionPlanner.WRITE_ORDER)
        .toList();
  }
}
