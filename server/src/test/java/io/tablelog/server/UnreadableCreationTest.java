package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.TableCreation;
import io.tablelog.core.log.LogFile;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnreadableCreationTest extends ServerFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAndCommitsWhileTheFirstLogObjectIsUnreadable(boolean isRetryable) throws Exception {
    try (Catalog writer = configureClient().build();
        TableCreation creation = writer.beginCreate(TABLE, DEFINITION)) {
      creation.addFile(describeFile(creation.getFileAllocator().allocatePath()));
      assertThat(creation.commitBatch(BatchId.of("creator", 0)).version()).isEqualTo(2);
      Table table = writer.loadTable(TABLE);
      LongStream.range(0, 40).forEach(batchNumber -> appendBatch(table, "writer", batchNumber));
      assertThat(table.writeCheckpoint()).isTrue();
      LongStream.range(40, 60).forEach(batchNumber -> appendBatch(table, "writer", batchNumber));
    }
    AtomicBoolean isUnreadable = new AtomicBoolean(true);
    ObjectStore failing =
        injectFailure(
            (method, key) -> isUnreadable.get() && key.equals(TABLE + "/" + LogFile.getKey(1)),
            new StorageException("injected", isRetryable));

    Table table =
        openClient(startServer(configureServer().setObjectStore(failing))).loadTable(TABLE);
    appendBatch(table, "writer", 60);

    assertThat(table.getSnapshot().getFileCount()).isEqualTo(62);
    isUnreadable.set(false);
    waitUntil(() -> table.getSnapshot().getOldestRetainedVersion() == 2);
  }
}
