package io.tablelog.spark.checkpoint;

import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;

/** Classifies the paths of a checkpoint by Spark's naming, which saves a listing for each one. */
final class CheckpointPaths {
  private static final Pattern BATCH_NAME = Pattern.compile("[0-9]{1,18}");
  private static final Pattern FILE_SUFFIX =
      Pattern.compile(
          "/((offsets|commits|_spark_metadata|sources/\\d+)/\\d+(\\.compact)?"
              + "|\\d+(_[^/]+)?\\.(delta|snapshot|changelog|zip)(\\.crc)?"
              + "|tablelog-state-attempts/\\d+-\\d+"
              + "|metadata|_metadata/schema|tablelog-sink|tablelog-foreach-batch)$");

  private CheckpointPaths() {}

  /** Returns true only for a path that Spark never uses as a directory. */
  static boolean isFile(Path path) {
    return FILE_SUFFIX.matcher(path.toUri().getPath()).find();
  }

  static boolean isOffsetLog(Path directory) {
    return directory.getName().equals("offsets");
  }

  /** Returns whether {@code directory} is the offset log or the commit log. */
  static boolean isProgressLog(Path directory) {
    return isOffsetLog(directory) || directory.getName().equals("commits");
  }

  /** Returns whether {@code directory} is the log of Spark's file sink. */
  static boolean isFileSinkLog(Path directory) {
    return directory.getName().equals("_spark_metadata");
  }

  /** Returns the batch id in the name of a log entry, or -1 for another name. */
  static long parseBatchId(Path path) {
    return BATCH_NAME.matcher(path.getName()).matches() ? Long.parseLong(path.getName()) : -1;
  }
}
