package io.tablelog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.jobs.compaction.Compactor;
import io.tablelog.jobs.compaction.Compactors;
import io.tablelog.jobs.compaction.FileGroup;
import io.tablelog.jobs.compaction.GroupCopier;
import io.tablelog.jobs.compaction.IncompleteCompactionException;
import io.tablelog.jobs.compaction.LocalGroupCopier;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Steps whose temporary directory has space for each half of a group, but not for the group. */
class FullTemporaryDiskTest extends WarehouseTest {
  private final AtomicInteger copyCount = new AtomicInteger();

  /** The files have 80 KB, so they are large with the first target size. */
  @ParameterizedTest
  @CsvSource({"80KiB, 2", "80KiB, 4", "128MiB, 2"})
  void reportsTheFailureAndDelaysTheRetry(String targetSize, int fileCount) {
    Table sorted =
        catalog.createTable(
            "sorted",
            TableDefinition.parseText("id bigint")
                .withProperties(Map.of("sort-by", "id", "target-file-size", targetSize)));
    Random random = new Random(1);
    for (int index = 0; index < fileCount; index++) {
      engine
          .appendRows(
              sorted,
              RowSource.ofRows(
                  Stream.generate(() -> List.of(random.nextLong())).limit(10_000).toList()))
          .commitWithoutBatchId();
    }
    long version = sorted.getSnapshot().getVersion();
    Compactor compactor =
        createCompactor(openCatalog(Duration.ofDays(1)).loadTable("sorted"), fileCount / 2);

    assertThatThrownBy(compactor::runStep)
        .isInstanceOf(IncompleteCompactionException.class)
        .hasMessageContaining("No space left on device");
    copyCount.set(0);

    assertThat(compactor.runStep().version()).isEqualTo(version);
    assertThat(copyCount).hasValue(0);
  }

  private Compactor createCompactor(Table handle, int maxFileCount) {
    FileStores fileStores = new FileStores(Map.of());
    closer.register(fileStores::close);
    GroupCopier local =
        new LocalGroupCopier(fileStores, WriterOptions.DEFAULT, 1, ProgressListener.NONE);
    GroupCopier limited =
        Reflection.newProxy(
            GroupCopier.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("copyGroups")) {
                copyCount.incrementAndGet();
                if (((FileGroup) ((List<?>) arguments[2]).get(0)).files().size() > maxFileCount) {
                  throw new UncheckedIOException(new IOException("No space left on device"));
                }
              }
              return method.invoke(local, arguments);
            });
    return Compactors.createCompactor(
        handle,
        fileStores,
        CompactionOptions.DEFAULT.withScope(CompactionScope.DUE),
        limited,
        ProgressListener.NONE);
  }
}
