package io.tablelog.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A build of Tablelog whose classes a child process can run. */
enum Release {
  /** The archive that the system property {@code upgrade.archive} names. */
  OLD,
  /** This checkout. */
  NEW;

  private static final Path OLD_DIRECTORY = Path.of("target/old-release").toAbsolutePath();

  static void extractOldArchive() throws IOException, InterruptedException {
    String archive = System.getProperty("upgrade.archive");
    assertThat(archive).as("The property upgrade.archive, which the run script sets").isNotNull();
    Files.createDirectories(OLD_DIRECTORY);
    MoreFiles.deleteDirectoryContents(OLD_DIRECTORY, RecursiveDeleteOption.ALLOW_INSECURE);
    Process tar =
        new ProcessBuilder("tar", "-xzf", archive, "--strip-components=1")
            .directory(OLD_DIRECTORY.toFile())
            .start();
    assertThat(tar.waitFor()).as("The exit code of extracting %s", archive).isZero();
  }

  /** Returns the release's class path, with the programs of this module. */
  String getClassPath() {
    return this == NEW
        ? System.getProperty("java.class.path")
        : OLD_DIRECTORY.resolve("lib/*")
            + File.pathSeparator
            + Path.of("target/test-classes").toAbsolutePath();
  }
}
