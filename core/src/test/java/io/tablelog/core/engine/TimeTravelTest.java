package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import java.time.Instant;
import java.util.List;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeTravelTest {
  private static final int VERSION_COUNT = 300;

  private final TestTable table = new TestTable();
  private volatile Instant wallTime = Instant.now();

  @ParameterizedTest
  @CsvSource({"3, 3, 1", "17, 256, 1", "2, 299, 2", "290, 300, 1"})
  void skipsVersionsThatAFastClockStamped(int firstFast, int lastFast, int stride) {
    Instant start = wallTime.plusSeconds(10);
    LongPredicate isFast =
        version -> version >= firstFast && version <= lastFast && version % stride == 0;
    TableEngine writer = startWriter();
    for (long version = 2; version <= VERSION_COUNT; version++) {
      wallTime = start.plusSeconds(version + (isFast.test(version) ? 3600 : 0));
      writer
          .submitCommit(table.createAppend("writer", version, table.createFiles(1, 1)).build())
          .join();
    }

    long expectedVersion = 1;
    for (long version = 1; version <= VERSION_COUNT; version++) {
      expectedVersion = isFast.test(version) ? expectedVersion : version;
      ReadRequest request =
          ReadRequest.newBuilder()
              .setTimestampMs(start.plusSeconds(version).toEpochMilli())
              .build();
      for (TableEngine reader : List.of(writer, table.startEngine(""))) {
        assertThat(reader.readSnapshot(request).join().getVersion()).isEqualTo(expectedVersion);
      }
    }
  }

  @Test
  void keepsTimestampsOrderedWhenAClockIsSlightlySlow() {
    long createdMs = table.engine.confirmHead().join().position().timestampMs();
    wallTime = Instant.ofEpochMilli(createdMs).minusSeconds(60);
    startWriter().submitCommit(table.createAppend("writer", 1, List.of()).build()).join();

    assertThat(table.engine.confirmHead().join().position().timestampMs()).isEqualTo(createdMs);
    assertThatThrownBy(
            () ->
                table
                    .engine
                    .readSnapshot(ReadRequest.newBuilder().setTimestampMs(1).build())
                    .join())
        .hasMessageContaining("no version at or before");
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void refusesATimeThatSlowClocksHaveMadeAmbiguous(int slowCommitCount) {
    Instant createdTime =
        Instant.ofEpochMilli(table.engine.confirmHead().join().position().timestampMs());
    for (int batch = 1; batch <= slowCommitCount; batch++) {
      wallTime = createdTime.minusSeconds(120L * batch);
      startWriter().submitCommit(table.createAppend("writer", batch, List.of()).build()).join();
    }
    ReadRequest.Builder request =
        ReadRequest.newBuilder().setTimestampMs(createdTime.minusSeconds(1).toEpochMilli());

    assertThatThrownBy(table.engine.readSnapshot(request.build())::join)
        .hasMessageContaining("is ambiguous");
    request.setTimestampMs(createdTime.plusSeconds(3600).toEpochMilli());
    assertThat(table.engine.readSnapshot(request.build()).join().getVersion())
        .isEqualTo(1 + slowCommitCount);
  }

  private TableEngine startWriter() {
    Scheduler scheduler =
        Reflection.newProxy(
            Scheduler.class,
            (proxy, method, arguments) ->
                method.getName().equals("getWallTime")
                    ? wallTime
                    : method.invoke(SystemScheduler.getInstance(), arguments));
    return new EnginePool(table.store, scheduler, EngineSettings.createDefault())
        .getEngine(TestTable.NAME);
  }
}
