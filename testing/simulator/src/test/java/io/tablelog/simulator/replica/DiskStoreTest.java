package io.tablelog.simulator.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskStoreTest {
  private static final Key KEY = Key.encodeText("key");

  @TempDir private Path directory;

  /**
   * Stores one entry, and flips a bit in each database file whose content includes {@code marker}.
   */
  private void storeEntryAndDamage(String marker) throws IOException {
    Entry entry =
        new Entry(
            KEY,
            Ballot.createUnique(1, 1),
            "HEADER-0123456789".getBytes(UTF_8),
            "BODY".repeat(2000).getBytes(UTF_8));
    try (DiskStore store = new DiskStore(directory, "test")) {
      store.writeBatch(1, List.of(new DiskStore.Write(entry, false)));
    }
    // Opening moves the entry from the write-ahead log to table and blob files.
    new DiskStore(directory, "test").close();
    for (Path file : MoreFiles.listFiles(directory.resolve("objects"))) {
      byte[] bytes = Files.readAllBytes(file);
      int index = Bytes.indexOf(bytes, marker.getBytes(UTF_8));
      if (index >= 0) {
        bytes[index] ^= 1;
        Files.write(file, bytes);
      }
    }
  }

  @Test
  void failsEveryReadOfADamagedHeader() throws IOException {
    storeEntryAndDamage("HEADER-0123");

    try (DiskStore store = new DiskStore(directory, "test")) {
      assertThatThrownBy(() -> store.readEntry(KEY, true)).hasMessageContaining("checksum");
      assertThatThrownBy(() -> store.readEntry(KEY, false)).hasMessageContaining("checksum");
      assertThatThrownBy(() -> store.readHeaders(List.of(KEY))).hasMessageContaining("checksum");
      assertThat(store.readEntry(Key.encodeText("other"), true).ballot()).isEqualTo(Ballot.ZERO);
    }
  }

  @Test
  void failsOnlyTheReadOfADamagedBody() throws IOException {
    storeEntryAndDamage("BODYBODY");

    try (DiskStore store = new DiskStore(directory, "test")) {
      assertThatThrownBy(() -> store.readEntry(KEY, true)).hasMessageContaining("I/O error");
      assertThat(store.readEntry(KEY, false).header()).isNotEmpty();
    }
  }
}
