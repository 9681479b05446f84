package io.tablelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a process leaves in a local store if it is paused or killed within a change. */
class InterruptedWritesTest {
  @TempDir private Path root;

  @Test
  void datesACreatedFileFromItsPublication() throws IOException {
    Instant writeTime = Instant.now().minus(Duration.ofHours(2));

    assertThat(
            new DurableFileWriter(root, new RootIdentity(root))
                .createFile(
                    root.resolve("key"),
                    path ->
                        Files.setLastModifiedTime(
                            Files.createFile(path), FileTime.from(writeTime))))
        .isTrue();

    try (ObjectStore store = new LocalObjectStore(root)) {
      assertThat(store.headObject("key").join().orElseThrow().lastModified())
          .isBetween(writeTime.plus(Duration.ofHours(1)), writeTime.plus(Duration.ofHours(3)));
    }
  }

  @Test
  void datesAFileWhoseWriterStoppedAfterTheLink() throws IOException {
    Files.setLastModifiedTime(
        Files.createFile(root.resolve("key")),
        FileTime.from(Instant.parse("2038-01-19T03:14:06Z")));

    try (ObjectStore store = new LocalObjectStore(root)) {
      assertThat(
              List.of(
                  store.headObject("key").join().orElseThrow().lastModified(),
                  store.getObject("key").join().orElseThrow().lastModified(),
                  store.listObjects("", "").join().objects().get(0).lastModified()))
          .allMatch(time -> Duration.between(time, Instant.now()).toHours() == 0);
    }
  }

  @Test
  void deletesTheCopiesOfFinishedChangesButNoPendingFile() throws IOException {
    Path staging = Files.createDirectory(root.resolve(DurableFileWriter.STAGING_DIRECTORY));
    Files.createFile(Files.createDirectory(staging.resolve("intent-1-a")).resolve("deleted"));
    Files.createLink(staging.resolve("create-a"), Files.createFile(root.resolve("published")));
    Path pendingFile = Files.createFile(staging.resolve("create-b"));
    Path pendingDeletion = Files.createDirectory(staging.resolve("intent-1-b"));

    try (ObjectStore store = new LocalObjectStore(root)) {
      store.putObject("key", new byte[0]).join();
    }

    try (Stream<Path> entries = Files.list(staging)) {
      assertThat(entries).containsExactlyInAnyOrder(pendingFile, pendingDeletion);
    }
  }
}
