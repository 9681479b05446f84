package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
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

  @Test
  void refusesATimeBeforeTheStoreReceivedACommitOfAnIdleTable() {
    Instant createdTime = Instant.parse("2025-01-01T00:00:00Z");
    AtomicReference<Instant> storeTime = new AtomicReference<>(createdTime);
    ObjectStore store = new MemoryObjectStore(storeTime::get);
    wallTime = createdTime;
    CommitRequest.Builder creation = CommitRequest.newBuilder().setTable(TestTable.NAME);
    creation
        .getRecordBuilder()
        .getEntryBuilder()
        .setBatch(BatchKey.newBuilder().setWriterId("creator"))
        .setCreate(TableDefinitionCodec.encodeDefinition(TableDefinition.parseText("id bigint")));
    startWriter(store).submitCommit(creation.build()).join();
    storeTime.set(createdTime.plusSeconds(7200));
    wallTime = createdTime.plusSeconds(3600);
    TableEngine engine = startWriter(store);
    engine.submitCommit(table.createAppend("writer", 1, List.of()).build()).join();

    assertThatThrownBy(() -> readVersionAt(engine, createdTime.plusSeconds(5400)))
        .hasMessageContaining("is ambiguous");
    assertThat(readVersionAt(engine, createdTime.plusSeconds(1800))).isEqualTo(1);
    assertThat(readVersionAt(engine, storeTime.get())).isEqualTo(2);

    // So is one that a clock of a few seconds has made wrong, but not a PUT of two seconds.
    wallTime = storeTime.get().plusSeconds(60);
    storeTime.set(wallTime.plusSeconds(8));
    engine.submitCommit(table.createAppend("writer", 2, List.of()).build()).join();
    assertThatThrownBy(() -> readVersionAt(engine, wallTime.plusSeconds(1)))
        .hasMessageContaining("is ambiguous");
    wallTime = storeTime.get().plusSeconds(60);
    storeTime.set(wallTime.plusSeconds(2));
    engine.submitCommit(table.createAppend("writer", 3, List.of()).build()).join();
    assertThat(readVersionAt(engine, wallTime)).isEqualTo(4);

    // A copy of the table has later modification times in all objects.
    storeTime.set(createdTime.plusSeconds(86_400));
    for (long sequence = 1; sequence <= 4; sequence++) {
      String key = LogFile.getKey(sequence);
      engine
          .getStore()
          .putObject(key, engine.getStore().getObject(key).join().orElseThrow().bytes())
          .join();
    }
    assertThat(readVersionAt(engine, createdTime.plusSeconds(9000))).isEqualTo(4);
  }

  private static long readVersionAt(TableEngine engine, Instant time) {
    return engine
        .readSnapshot(ReadRequest.newBuilder().setTimestampMs(time.toEpochMilli()).build())
        .join()
        .getVersion();
  }

  private TableEngine startWriter() {
    return startWriter(table.store);
  }

  private TableEngine startWriter(ObjectStore store) {
    Scheduler scheduler =
        Reflection.newProxy(
            Scheduler.class,
            (proxy, method, arguments) ->
                method.getName().equals("getWallTime")
                    ? wallTime
                    : method.invoke(SystemScheduler.getInstance(), arguments));
    return new EnginePool(store, scheduler, EngineSettings.createDefault())
        .getEngine(TestTable.NAME);
  }
}
