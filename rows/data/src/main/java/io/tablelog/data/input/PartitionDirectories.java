package io.tablelog.data.input;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.importing.HivePaths;
import java.nio.file.Path;
import java.util.Optional;

/** Detects input files whose partition values are in their paths, which only an import reads. */
public final class PartitionDirectories {
  private PartitionDirectories() {}

  /**
   * Refuses a file whose {@code columns} lack a current or former partition column that has a value
   * in its path.
   */
  public static void checkInput(TableDefinition definition, Input input, Input.Columns columns) {
    findRefusal(definition, input, columns)
        .ifPresent(
            message -> {
              throw new IllegalArgumentException(message);
            });
  }

  /** Returns the error message of {@link #checkInput}, if it would refuse {@code input}. */
  public static Optional<String> findRefusal(
      TableDefinition definition, Input input, Input.Columns columns) {
    if (input instanceof JavaInput) {
      return Optional.empty();
    }
    for (Field field : definition.getSchema().getFields()) {
      if (columns.present().contains(field)
          || !definition.getPartitioning().isSourceInAnySpec(field.id())) {
        continue;
      }
      Path path = Path.of(input.getName()).toAbsolutePath().normalize();
      for (Path directory : requireNonNull(path.getParent())) {
        if (HivePaths.hasPartitionValue(directory.toString(), field)) {
          return Optional.of(
              "%s lacks the partition column '%s', and only import reads a value from the directory name '%s'; import the directory, load it with Spark, or add the column to the file"
                  .formatted(input.getName(), field.name(), directory));
        }
      }
    }
    return Optional.empty();
  }
}
