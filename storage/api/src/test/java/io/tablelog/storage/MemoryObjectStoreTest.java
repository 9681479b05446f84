package io.tablelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.InstantSource;
import org.junit.jupiter.api.Test;

class MemoryObjectStoreTest extends ObjectStoreContract {
  @Override
  protected ObjectStore createStore() {
    return new MemoryObjectStore(InstantSource.system());
  }

  @Test
  void completesSynchronouslyAndCopiesBytes() {
    byte[] bytes = {1};
    assertThat(store.putObject("key", bytes)).isCompleted();
    bytes[0] = 2;
    store.getObject("key").join().orElseThrow().bytes()[0] = 3;
    assertThat(store.getRange("key", 0, 1).join()).containsExactly(1);
  }
}
