package io.tablelog.spark.checkpoint;

import static com.google.common.base.Preconditions.checkState;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;

/** Protects the state of a completed micro-batch from the tasks of a driver that was paused. */
final class StateFiles {
  /** Matches state/OPERATOR/PARTITION[/STORE]/VERSION.TYPE, and the checksum of that file. */
  private static final Pattern STATE_FILE =
      Pattern.compile(
          "(?<root>.*)/state/\\d+/\\d+(/[^/]+)?/(?<version>\\d{1,18})"
              + "\\.(?<type>delta|changelog|zip)(\\.crc)?");

  private StateFiles() {}

  /**
   * Checks that {@code path} may be replaced.
   *
   * @throws IllegalStateException if it exists and holds the state of a completed micro-batch
   */
  static void checkReplacement(CheckpointBucket bucket, Path path) {
    Matcher file = STATE_FILE.matcher(path.toUri().getPath());
    if (!file.matches()) {
      return;
    }
    long version = Long.parseLong(file.group("version"));
    long batchId = version - 1;
    checkState(
        !bucket.hasFile(new Path(file.group("root") + "/commits/" + batchId))
            || !bucket.hasFile(path)
            // With a changelog, the snapshot is uploaded after its micro-batch has completed.
            || (file.group("type").equals("zip")
                && bucket.hasFile(new Path(path.getParent(), version + ".changelog"))),
        "Cannot replace %s, because another attempt has completed micro-batch %s",
        path,
        batchId);
  }
}
