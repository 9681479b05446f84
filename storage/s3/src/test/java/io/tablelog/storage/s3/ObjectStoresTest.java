package io.tablelog.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tablelog.storage.ObjectStore;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ObjectStoresTest {
  @ParameterizedTest
  @ValueSource(strings = {"s3:/bucket/prefix", "S3A:/bucket", "s3:bucket", "hdfs:/warehouse"})
  void refusesAUriThatWouldBeARelativePath(String location) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ObjectStores.openStore(location, Map.of()).close())
        .withMessageContaining("expected a directory or s3://bucket/prefix");
  }

  @Test
  void opensADirectoryWithAColon(@TempDir Path directory) {
    try (ObjectStore store = ObjectStores.openStore(directory + "/s3:/10:30", Map.of())) {
      assertThat(store.getLocation("key")).endsWith("/s3:/10:30/key");
    }
  }
}
