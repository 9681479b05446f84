package io.tablelog.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SearchCachingTest {
  @Test
  void keepsOnlyTheHeadersOfLargeObjectsBeforeTheResult() {
    ObjectStore store = new MemoryObjectStore(InstantSource.system());
    for (long sequence = 1; sequence <= 10; sequence++) {
      LogObject object =
          LogObject.newBuilder()
              .setSequence(sequence)
              .setVersion(100 * sequence)
              .addAllRecords(Collections.nCopies(100, LogRecord.getDefaultInstance()))
              .build();
      store.putObject(LogFile.getKey(sequence), LogFile.encodeBody(object)).join();
    }
    LogReader log = new LogReader("events", store, new LogCache(16 << 20));

    assertThat(LogSearch.findVersion(log, 10, 650).join()).isEqualTo(7);
    assertThat(LongStream.rangeClosed(1, 7).filter(sequence -> log.findCached(sequence) != null))
        .containsExactly(7L);
    assertThat(log.readFile(6).join().body().getRecordsCount()).isEqualTo(100);

    store.deleteObjects(List.of(LogFile.getKey(2), LogFile.getKey(3))).join();
    assertThat(LogSearch.findVersion(log, 10, 250).join()).isEqualTo(3);
  }
}
