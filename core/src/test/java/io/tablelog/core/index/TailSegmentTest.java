package io.tablelog.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.MemoryObjectStore;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class TailSegmentTest {
  @Test
  void sortsItsFilesAgainAfterAFailure() {
    AtomicBoolean isHeapFull = new AtomicBoolean();
    Scheduler manual = new ManualScheduler();
    Scheduler scheduler =
        Reflection.newProxy(
            Scheduler.class,
            (proxy, method, arguments) -> {
              if (isHeapFull.get()) {
                throw new OutOfMemoryError("injected");
              }
              return method.invoke(manual, arguments);
            });
    PartStore parts =
        new PartStore(
            new MemoryObjectStore(InstantSource.system()), new PartCache(1 << 20), scheduler);
    DataFile file =
        DataFile.builder().setPath("data/1/1/a.parquet").setByteCount(1).setRowCount(1).build();
    FileSet added = FileSets.createInline(FileList.of(List.of(file)));
    TailSegment segment =
        new TailSegment(List.of(new FileChange(1, 0, added, FileSet.getDefaultInstance())));

    isHeapFull.set(true);
    assertThat(segment.loadFiles(StatisticsSelection.ALL, parts, LoadPriority.INTERACTIVE))
        .isCompletedExceptionally();
    isHeapFull.set(false);

    assertThat(segment.loadFiles(StatisticsSelection.ALL, parts, LoadPriority.INTERACTIVE))
        .isCompleted();
  }
}
