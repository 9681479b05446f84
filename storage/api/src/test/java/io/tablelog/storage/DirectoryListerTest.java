package io.tablelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryListerTest {
  @Test
  void keepsNoNameBeforeTheStartOfAListing(@TempDir Path root) throws IOException {
    for (String name : List.of("a", "b", "c")) {
      Files.createDirectory(root.resolve(name));
    }

    assertThat(new DirectoryLister(root, new RootIdentity(root)).listChildKeys("", "b/1"))
        .containsExactlyInAnyOrder("b", "c");
  }
}
