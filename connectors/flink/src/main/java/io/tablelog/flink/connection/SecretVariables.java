package io.tablelog.flink.connection;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps secrets out of the job graph. A sink names a file for each, which every process reads
 * itself.
 */
public final class SecretVariables {
  private static final List<String> NAMES =
      List.of(
          "TABLELOG_TOKEN",
          "AWS_SECRET_ACCESS_KEY",
          "AWS_SESSION_TOKEN",
          "AWS_CONTAINER_AUTHORIZATION_TOKEN");
  private static final String FILE_SUFFIX = "_FILE";

  private SecretVariables() {}

  public static void checkAbsent(Map<String, String> variables) {
    for (String name : NAMES) {
      checkArgument(
          variables.getOrDefault(name, "").isEmpty(),
          "The value of %s would be stored in the job graph. Set it in the environment of the client and the task managers, or set %s to a file that they can read",
          name,
          name + FILE_SUFFIX);
    }
  }

  /** Returns the secrets for which {@code variables} name a file. */
  static Map<String, String> readFiles(Map<String, String> variables) {
    Map<String, String> secrets = new HashMap<>();
    for (String name : NAMES) {
      String path = variables.get(name + FILE_SUFFIX);
      if (path != null) {
        try {
          secrets.put(name, Files.readString(Path.of(path)).strip());
        } catch (IOException e) {
          throw new UncheckedIOException(
              "Cannot read %s=%s".formatted(name + FILE_SUFFIX, path), e);
        }
      }
    }
    return secrets;
  }
}
