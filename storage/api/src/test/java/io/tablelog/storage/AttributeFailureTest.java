package io.tablelog.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A symbolic link to itself makes stat fail with ELOOP, which Java reports like EIO. */
class AttributeFailureTest {
  @Test
  void failsAConditionalReplacement(@TempDir Path root) throws IOException {
    Path file = createLoop(root.resolve("key"));
    DurableFileWriter writer = new DurableFileWriter(root, new RootIdentity(root));

    assertThatThrownBy(() -> writer.replaceIfMatch(file, Files::createFile, "etag"))
        .isInstanceOf(FileSystemException.class);
  }

  @Test
  void failsADeletion(@TempDir Path root) throws IOException {
    Path file = createLoop(root.resolve("key"));
    DurableFileWriter writer = new DurableFileWriter(root, new RootIdentity(root));

    assertThatThrownBy(() -> writer.deleteFile(file)).isInstanceOf(FileSystemException.class);
  }

  @Test
  void doesNotReportTheRootAsAbsent(@TempDir Path directory) throws IOException {
    Path root = Files.createDirectory(directory.resolve("store"));
    RootIdentity identity = new RootIdentity(root);
    identity.recordFile(root.resolve("key"), FileTime.fromMillis(0));
    Files.delete(root);
    Path loop = createLoop(root);

    assertThatThrownBy(identity::checkUnchanged)
        .hasMessageContaining(loop.toString())
        .hasMessageNotContaining("absent");
  }

  private static Path createLoop(Path path) throws IOException {
    return Files.createSymbolicLink(path, path);
  }
}
