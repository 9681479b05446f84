package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Append;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Upload;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupGarbageTest extends ScenarioTest {
  /**
   * A refused group leaves its files in the upload that it commits, and its list in a later one.
   */
  @Test
  void deletesTheListOfARefusedAttemptWithoutAFullSweep() {
    CheckedTable writer = openTable();
    CheckedTable.PreparedAppend prepared = loop.awaitResult(writer.prepareAppend(createRows("a")));
    Append append = prepared.append();
    List<DataFile> withdrawnFiles =
        loop.awaitResult(writer.writeFiles(append.getFileAllocator(), createRows("b")));
    String listKey =
        new Upload(append.getFileAllocator().getLeaseId(), 2).createMetadataKey("0123456789abcdef");
    loop.awaitResult(writer.table.getObjectStore().putObject(listKey, new byte[1]));
    loop.awaitResult(prepared.commitBatch(createBatchId()));
    loop.awaitResult(writer.client.catalog().close());
    loop.advanceTime(Duration.ofMinutes(16));

    runCleanup(NO_RETENTION);

    assertThat(hasObject(withdrawnFiles.get(0))).isFalse();
    assertThat(storage.listKeys(StoredTable.PREFIX)).noneMatch(key -> key.endsWith(listKey));
  }
}
