package io.tablelog.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.FileIndexManifest;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectInfo;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;

/** A table's parts in memory, with blocking calls. */
final class IndexFixture {
  final MemoryObjectStore objects = new MemoryObjectStore(InstantSource.system());
  final PartStore store;
  PartLayout layout = PartLayout.ROWS;
  private final int partByteCount;
  private long uploadCount;

  IndexFixture(long cacheByteCount, int partByteCount) {
    this.partByteCount = partByteCount;
    store = createStore(cacheByteCount);
  }

  /** Returns a reader with an empty cache. */
  PartStore createStore(long cacheByteCount) {
    return new PartStore(
        objects, new PartCache(cacheByteCount, partByteCount), SystemScheduler.getInstance());
  }

  PartWriter createWriter() {
    return new PartWriter(store, new Upload(1, ++uploadCount));
  }

  FileSet stageFiles(List<DataFile> files) {
    return FileSets.stageFiles(files, createWriter()).join();
  }

  FileIndex applyChange(
      FileIndex index, long version, List<DataFile> added, List<DataFile> removed) {
    return index.applyChange(version, stageFiles(added), stageFiles(removed));
  }

  FileIndexManifest writeCheckpoint(FileIndex index, long version, boolean rewriteAll) {
    return index.writeCheckpoint(version, layout, createWriter(), rewriteAll).join();
  }

  /** Lists the objects of the newest writer. */
  List<ObjectInfo> listNewestUpload() {
    String prefix = new Upload(1, uploadCount).createMetadataKey("");
    List<ObjectInfo> all = new ArrayList<>();
    for (List<ObjectInfo> page = objects.listObjects(prefix, "").join().objects();
        !page.isEmpty();
        page = objects.listObjects(prefix, all.get(all.size() - 1).key()).join().objects()) {
      all.addAll(page);
    }
    return all;
  }

  /** Reads all pages, each from the next of {@code indexes}. */
  static List<DataFile> scanFiles(
      List<FileIndex> indexes,
      BoundPredicate predicate,
      StatisticsSelection statistics,
      int pageByteCount) {
    List<DataFile> files = new ArrayList<>();
    ByteString token = ByteString.EMPTY;
    int pageCount = 0;
    do {
      FilePage page =
          indexes
              .get(pageCount++ % indexes.size())
              .scanFiles(predicate, statistics, token, pageByteCount)
              .join();
      if (page.files().size() > 1) {
        assertThat(page.files().getEncodedByteCount()).isLessThanOrEqualTo(pageByteCount);
      }
      assertThat(page.files().isEmpty() && pageCount > 1).as("a later page is empty").isFalse();
      files.addAll(page.files());
      token = page.resumeToken();
    } while (!token.isEmpty());
    return files;
  }
}
