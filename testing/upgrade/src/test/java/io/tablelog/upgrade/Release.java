package io.tablelog.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;

/** A build of Tablelog whose classes a child process can run. */
enum Release {
  /** The archive that the system property {@code upgrade.archive} names. */
  OLD,
  /**
   * The archive of the release with format version 2, which {@code upgrade.secondArchive} names.
   */
  SECOND,
  /** The archive of commit 6a28fa52, which {@code upgrade.thirdArchive} names. */
  THIRD,
  /** The archive of 0.2.0, commit 0b923a3e, which {@code upgrade.fourthArchive} names. */
  FOURTH,
  /** This checkout. */
  NEW;

  private static final Set<Release> EXTRACTED_RELEASES = EnumSet.noneOf(Release.class);

  /** Test processes run concurrently, so each extracts its own copy. */
  private Path getDirectory() {
    return Path.of("target/releases", "process-" + ProcessHandle.current().pid(), name())
        .toAbsolutePath();
  }

  void extractArchive(String property) throws IOException, InterruptedException {
    if (EXTRACTED_RELEASES.contains(this)) {
      return;
    }
    String archive = System.getProperty(property);
    assertThat(archive).as("The property %s, which the run script sets", property).isNotNull();
    Files.createDirectories(getDirectory());
    MoreFiles.deleteDirectoryContents(getDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    Process tar =
        new ProcessBuilder("tar", "-xzf", archive, "--strip-components=1")
            .directory(getDirectory().toFile())
            .start();
    assertThat(tar.waitFor()).as("The exit code of extracting %s", archive).isZero();
    EXTRACTED_RELEASES.add(this);
  }

  /** Returns the release's class path, with the programs of this module. */
  String getClassPath() {
    return this == NEW
        ? System.getProperty("java.class.path")
        : getDirectory().resolve("lib/*")
            + File.pathSeparator
            + Path.of("target/test-classes").toAbsolutePath();
  }
}
