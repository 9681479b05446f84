package io.tablelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.internal.support.ClientSettings;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.routing.ServerRouter;
import io.tablelog.core.runtime.SystemScheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableUndropTest extends InterceptedFixture {
  @Test
  void stagesEachPageBeforeItReadsTheNext() {
    // About 5 MB, which are three pages.
    table.importFiles(
        "/lake",
        IntStream.range(0, 10_000)
            .mapToObj(
                index ->
                    TestFiles.createFile(
                        "/lake/%d%s.parquet".formatted(index, "x".repeat(500)), "tag" + index % 7))
            .toList());
    List<DataFile> expectedFiles = TestFiles.listFiles(table);
    catalog.dropTable("tags");
    List<Integer> partCounts = new CopyOnWriteArrayList<>();
    readHandler =
        request -> {
          if (request.hasPredicate()) {
            partCounts.add(store.listObjects("tags/metadata/", "").join().objects().size());
          }
          return pool.readSnapshot(request);
        };
    AsyncCatalog smallParts =
        new AsyncCatalog(
            SystemScheduler.getInstance(),
            store,
            ServerRouter.createDirect(SystemScheduler.getInstance(), new InterceptedService()),
            new ClientSettings("test", Duration.ofHours(1), Duration.ofMinutes(1)),
            new PartCache(1 << 20, 128 << 10));

    smallParts.undropTable("tags").thenCompose(committed -> smallParts.close()).join();

    assertThat(partCounts).hasSizeGreaterThan(2).isSorted().doesNotHaveDuplicates();
    assertThat(TestFiles.listFiles(catalog.loadTable("tags"))).isEqualTo(expectedFiles);
  }
}
