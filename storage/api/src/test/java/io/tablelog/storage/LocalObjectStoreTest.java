package io.tablelog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalObjectStoreTest extends ObjectStoreContract {
  private static final int CONTENDED_KEY_COUNT = 200;

  @Override
  protected ObjectStore createStore() {
    return new LocalObjectStore(temporaryDirectory.resolve("store"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsWhileTheVolumeOfAStoreThatItHasReadIsAbsent(boolean isRootCreatedAgain)
      throws Exception {
    store.putObject("key", new byte[1]).join();
    Path root = temporaryDirectory.resolve("store");
    try (ObjectStore reader = createStore()) {
      assertThat(reader.getObject("key").join()).isPresent();
      Path volume = Files.move(root, temporaryDirectory.resolve("volume"));
      if (isRootCreatedAgain) {
        try (ObjectStore newProcess = createStore()) {
          newProcess.putObject("probe", new byte[1]).join();
        }
      }

      assertThatThrownBy(reader.getObject("key")::join).hasMessageContaining("mounted");
      assertThatThrownBy(reader.listObjects("", "")::join).hasMessageContaining("mounted");
      assertThatThrownBy(reader.createIfAbsent("next", new byte[1])::join)
          .hasMessageContaining("mounted");

      if (isRootCreatedAgain) {
        Files.move(root, temporaryDirectory.resolve("hidden"));
      }
      Files.move(volume, root);
      assertThat(reader.createIfAbsent("next", new byte[1]).join()).isEqualTo(CreateResult.CREATED);
    }
  }

  /** A copy with equal attributes stands for a file system that does not keep inode numbers. */
  @Test
  void acceptsAnotherRootOnlyIfItHasTheSameFile() throws Exception {
    store.putObject("key", new byte[] {1}).join();
    Path root = temporaryDirectory.resolve("store");
    Files.setLastModifiedTime(root.resolve("key"), FileTime.fromMillis(1000));
    assertThat(store.getObject("key").join()).isPresent();
    Path volume = Files.move(root, temporaryDirectory.resolve("volume"));
    try (ObjectStore newProcess = createStore()) {
      newProcess.putObject("key", new byte[] {2}).join();
    }

    assertThatThrownBy(store.createIfAbsent("next", new byte[1])::join)
        .hasMessageContaining("mounted");

    Files.copy(
        volume.resolve("key"),
        root.resolve("key"),
        StandardCopyOption.REPLACE_EXISTING,
        StandardCopyOption.COPY_ATTRIBUTES);
    assertThat(store.getObject("key").join()).isPresent();
  }

  @Test
  void createsEachKeyOnceAcrossProcesses() throws Exception {
    List<Process> processes = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      processes.add(
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  ContendingWriter.class.getName(),
                  store.getLocation(""))
              .start());
    }
    List<String> createdKeys = new ArrayList<>();
    for (Process process : processes) {
      for (String key : process.inputReader(UTF_8).lines().toList()) {
        assertThat(getText(key)).isEqualTo(Long.toString(process.pid()));
        createdKeys.add(key);
      }
      assertThat(process.waitFor()).isZero();
    }
    assertThat(createdKeys).hasSize(CONTENDED_KEY_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void writesWhileConcurrentDeletesRemoveEmptyDirectories() {
    IntStream.range(0, 400)
        .parallel()
        .forEach(
            index -> {
              String key = "shared/directory/" + index;
              putText(key, "x");
              assertThat(getText(key)).isEqualTo("x");
              store.deleteObjects(List.of(key)).join();
            });
    assertThat(store.listDirectories("").join()).isEmpty();
  }

  @Test
  void reportsErrorWhenRootIsFile() throws IOException {
    Files.writeString(temporaryDirectory.resolve("store"), "not a directory");
    assertThat(getFailure(store.getObject("log/1")).isRetryable()).isFalse();
    assertThat(getFailure(store.listDirectories("")).isRetryable()).isFalse();
  }

  /** Attempts every contended key and prints those that it created. */
  static final class ContendingWriter {
    private ContendingWriter() {}

    public static void main(String[] arguments) {
      byte[] content = Long.toString(ProcessHandle.current().pid()).getBytes(UTF_8);
      try (ObjectStore store = new LocalObjectStore(Path.of(arguments[0]))) {
        for (int index = 0; index < CONTENDED_KEY_COUNT; index++) {
          if (store.createIfAbsent("log/" + index, content).join() == CreateResult.CREATED) {
            System.out.println("log/" + index);
          }
        }
      }
    }
  }
}
