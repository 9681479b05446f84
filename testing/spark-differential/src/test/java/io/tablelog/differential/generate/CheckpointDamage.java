package io.tablelog.differential.generate;

import io.tablelog.differential.run.Action;
import io.tablelog.differential.run.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;

/** Steps that change the checkpoint directory of a stopped stream. */
final class CheckpointDamage {
  static final String CHECKPOINT = "checkpoint";
  private static final String BACKUP = "checkpoint-backup";

  /** The state after a crash between the sink's commit and Spark's record of it. */
  static final Step DELETE_LAST_COMMIT =
      createStep(
          "delete the last batch's commit file",
          checkpoint ->
              Files.deleteIfExists(checkpoint.resolve("commits/" + findLastBatch(checkpoint))));

  static final Step DELETE_LAST_BATCH =
      createStep(
          "delete the last batch's files",
          checkpoint -> {
            int batch = findLastBatch(checkpoint);
            Files.deleteIfExists(checkpoint.resolve("commits/" + batch));
            Files.deleteIfExists(checkpoint.resolve("offsets/" + batch));
          });

  static final Step DELETE_QUERY_ID =
      createStep(
          "delete the metadata file",
          checkpoint -> Files.deleteIfExists(checkpoint.resolve("metadata")));

  static final Step DELETE_DIRECTORY =
      createStep(
          "delete the directory", checkpoint -> FileUtils.deleteDirectory(checkpoint.toFile()));

  static final Step BACK_UP =
      createStep(
          "back up", checkpoint -> replaceDirectory(checkpoint, checkpoint.resolveSibling(BACKUP)));

  static final Step RESTORE_BACKUP =
      createStep(
          "restore the backup",
          checkpoint -> replaceDirectory(checkpoint.resolveSibling(BACKUP), checkpoint));

  private interface DirectoryChange {
    void applyTo(Path checkpoint) throws IOException;
  }

  private CheckpointDamage() {}

  private static Step createStep(String description, DirectoryChange change) {
    String name = "checkpoint: " + description;
    return Step.ofAction(
        name,
        Action.ofCommand(
            "<" + name + ">", engine -> change.applyTo(engine.resolvePath(CHECKPOINT))));
  }

  private static int findLastBatch(Path checkpoint) {
    int batch = 0;
    while (Files.exists(checkpoint.resolve("offsets/" + (batch + 1)))) {
      batch++;
    }
    return batch;
  }

  private static void replaceDirectory(Path source, Path target) throws IOException {
    if (Files.exists(source)) {
      FileUtils.deleteDirectory(target.toFile());
      FileUtils.copyDirectory(source.toFile(), target.toFile());
    }
  }
}
