package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkState;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.execution.streaming.checkpointing.CheckpointFileManager;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;

/**
 * Refuses a checkpoint that was rewound without its state. Spark overwrites the deltas of the
 * discarded micro-batches but not their snapshots, which a later restart would load.
 */
final class RewoundState {
  private static final Pattern STATE_FILE =
      Pattern.compile("(\\d{1,18})\\.(delta|changelog|snapshot|zip)");

  /** The depth of the partitions in state/OPERATOR/PARTITION[/STORE]/VERSION.TYPE. */
  private static final int PARTITION_DEPTH = 1;

  private RewoundState() {}

  /** Every partition has a file of each version, so this lists only the first. */
  static void checkNoLaterVersion(StreamExecution query) {
    Path root = new Path(query.resolvedCheckpointRoot(), "state");
    CheckpointFileManager files =
        CheckpointFileManager.create(root, query.sparkSession().sessionState().newHadoopConf());
    if (files.exists(root)) {
      checkDirectory(files, root, 0, MicroBatch.of(query).epoch());
    }
  }

  private static void checkDirectory(
      CheckpointFileManager files, Path directory, int depth, long epoch) {
    for (FileStatus entry : files.list(directory)) {
      String name = entry.getPath().getName();
      Matcher stateFile = STATE_FILE.matcher(name);
      if (entry.isDirectory() && (depth != PARTITION_DEPTH || name.equals("0"))) {
        checkDirectory(files, entry.getPath(), depth + 1, epoch);
      }
      // An earlier attempt of this micro-batch has written version epoch + 1.
      checkState(
          !stateFile.matches() || Long.parseLong(stateFile.group(1)) <= epoch + 1,
          "The checkpoint resumes at micro-batch %s, but has the later state file %s. Delete the files of all versions above %s in every directory under state/",
          epoch,
          entry.getPath(),
          epoch);
    }
  }
}
