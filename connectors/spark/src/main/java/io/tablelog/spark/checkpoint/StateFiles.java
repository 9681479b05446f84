package io.tablelog.spark.checkpoint;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.execution.streaming.checkpointing.CheckpointFileManager;
import org.jspecify.annotations.Nullable;

/** Protects the state of a later attempt from the tasks of a driver that was paused. */
final class StateFiles {
  /** Matches state/OPERATOR/PARTITION[/STORE]/VERSION.TYPE, and the checksum of that file. */
  private static final Pattern STATE_FILE =
      Pattern.compile(
          "(?<root>.*)/state/\\d+/\\d+(/[^/]+)?/(?<version>\\d{1,18})"
              + "\\.(?<type>delta|changelog|zip)(\\.crc)?");

  private StateFiles() {}

  static boolean isStateFile(Path path) {
    return STATE_FILE.matcher(path.toString()).matches();
  }

  /**
   * Checks that the run {@code runId} may replace {@code path}.
   *
   * @throws IllegalStateException if it exists, and its micro-batch is completed or belongs to
   *     another run
   */
  static void checkReplacement(CheckpointFileManager files, Path path, @Nullable String runId) {
    Matcher file = STATE_FILE.matcher(path.toString());
    if (!file.matches() || !files.exists(path)) {
      return;
    }
    long version = Long.parseLong(file.group("version"));
    // With a changelog, the snapshot is uploaded after its micro-batch has completed.
    if (file.group("type").equals("zip")
        && files.exists(new Path(path.getParent(), version + ".changelog"))) {
      return;
    }
    long batchId = version - 1;
    Path root = new Path(file.group("root") + "/");
    // A run deletes its attempts after it has completed their micro-batch, so they are read first.
    List<StateAttemptLog.Entry> attempts =
        runId == null ? List.of() : new StateAttemptLog(files, root).readEntries(batchId);
    checkState(
        !files.exists(new Path(root, "commits/" + batchId)),
        "Cannot replace %s, because another attempt has completed micro-batch %s",
        path,
        batchId);
    checkState(
        attempts.isEmpty() || attempts.get(attempts.size() - 1).runId().equals(runId),
        "Cannot replace %s, because another run of the query has taken over micro-batch %s",
        path,
        batchId);
  }
}
