package io.tablelog.jobs.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.conf.ParquetConfiguration;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.io.api.RecordConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionedWriterTest {
  private static final TableDefinition DEFINITION = TableDefinition.parseText("id int", "id");
  private static final int FILE_COUNT = 40;

  @TempDir Path directory;

  /** The first upload is awaited during a later write, and the last one at the end. */
  @ParameterizedTest
  @ValueSource(ints = {0, FILE_COUNT - 1})
  void failsIfOneUploadFails(int failingIndex) throws IOException {
    ObjectStore memory = new MemoryObjectStore(InstantSource.system());
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("uploadFile") && arguments[0].equals("file" + failingIndex)
                    ? CompletableFuture.failedFuture(new StorageException("Access denied", false))
                    : method.invoke(memory, arguments));
    AtomicInteger fileIndex = new AtomicInteger();
    try (PartitionedWriter<Integer> writer =
        new PartitionedWriter<>(
            DEFINITION,
            store,
            () -> "file" + fileIndex.getAndIncrement(),
            IdWriteSupport::new,
            new PartitionedWriter.Limits(directory, 1, 1 << 20))) {
      assertThatThrownBy(
              () -> {
                for (int id = 0; id < FILE_COUNT; id++) {
                  writer.writeRow(Partition.EMPTY.appendValue(1, Value.ofLong(id)), id);
                }
                writer.finishFiles();
              })
          .isInstanceOf(IOException.class)
          .hasRootCauseMessage("Access denied");
    }
    assertThat(directory).isEmptyDirectory();
  }

  private static final class IdWriteSupport extends WriteSupport<Integer> {
    private RecordConsumer consumer;

    @Override
    @SuppressWarnings("deprecation") // The only abstract overload.
    public WriteContext init(Configuration ignored) {
      throw new UnsupportedOperationException();
    }

    @Override
    public WriteContext init(ParquetConfiguration ignored) {
      return new WriteContext(MessageTypes.convertSchema(DEFINITION.getSchema()), Map.of());
    }

    @Override
    public void prepareForWrite(RecordConsumer recordConsumer) {
      consumer = recordConsumer;
    }

    @Override
    public void write(Integer id) {
      consumer.startMessage();
      consumer.startField("id", 0);
      consumer.addInteger(id);
      consumer.endField("id", 0);
      consumer.endMessage();
    }
  }
}
