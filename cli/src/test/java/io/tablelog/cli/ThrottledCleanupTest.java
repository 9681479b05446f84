package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.simulator.InProcessCluster;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.S3ObjectStore;
import io.tablelog.storage.s3.S3Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ThrottledCleanupTest {
  private static final String BUCKET = "bucket";

  /** The default takes about 20 s at S3's limit, and 300,000 files take two minutes. */
  private static final int FILE_COUNT = Integer.getInteger("cleanup.fileCount", 40_000);

  @Test
  void deletesAllFilesInOnePassUnderTheRequestLimitsOfS3(@TempDir Path directory)
      throws IOException {
    try (InProcessCluster storage =
            InProcessCluster.startCluster(1, directory, LatencyProfile.NONE, BUCKET);
        ObjectStore store =
            new S3ObjectStore(
                S3Settings.forEndpoints(storage.getEndpoints(), "test", "test"), BUCKET);
        Catalog catalog = Catalog.builder().setObjectStore(store).build()) {
      List<String> keys = addAndRemoveFiles(store);
      storage.getAdmin().createEmptyObjects(BUCKET, keys);
      storage.getAdmin().setProfile(LatencyProfile.S3_THROTTLED);

      CleanupOptions options = CleanupOptions.DEFAULT.withRetention(Duration.ZERO);
      assertThat(catalog.cleanupTable("events", options).removedFileCount()).isEqualTo(FILE_COUNT);
      assertThat(storage.getAdmin().findMissingKeys(BUCKET, keys)).hasSize(FILE_COUNT);
      assertThat(catalog.cleanupTable("events", options).removedFileCount()).isZero();
    }
  }

  private static List<String> addAndRemoveFiles(ObjectStore store) {
    List<DataFile> files = new ArrayList<>();
    try (Catalog catalog = Catalog.builder().setObjectStore(store).build()) {
      Table table = catalog.createTable("events", TableDefinition.parseText("id int"));
      try (Append append = table.beginAppend()) {
        for (int index = 0; index < FILE_COUNT; index++) {
          files.add(DataFile.builder().setPath(append.getFileAllocator().allocatePath()).build());
        }
        files.forEach(append::addFile);
        append.commitWithoutBatchId();
      }
      try (Transaction transaction = table.beginTransaction()) {
        transaction.removeFiles(files);
        transaction.commitWithoutBatchId();
      }
    }
    return files.stream().map(file -> "events/" + file.getPath()).toList();
  }
}
