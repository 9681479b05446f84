package io.tablelog.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.LogObject;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;

class LogReaderTest {
  @Test
  void learnsTheBaselineFromAnObjectThatAnEarlierReaderCached() {
    ObjectStore store = new MemoryObjectStore(InstantSource.system());
    LogCache cache = new LogCache(1 << 20);
    Baseline baseline = Baseline.newBuilder().setSequence(5).build();
    LogFile head =
        new LogFile(LogObject.newBuilder().setSequence(9).setBaseline(baseline).build(), 0, 100);
    var unused = new LogReader("tags", store, cache).addToCache(head);

    LogReader reopened = new LogReader("tags", store, cache);

    assertThat(reopened.findFile(9).join()).contains(head);
    assertThat(reopened.getBaseline()).isEqualTo(baseline);
  }
}
