package io.tablelog.core.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.Value;
import io.tablelog.storage.MemoryObjectStore;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ReadSetTest {
  /**
   * The commit loop does no I/O, so it must postpone such a transaction instead of accepting it.
   */
  @Test
  void needsTheStagedListsOfAChangeThatMayMatchARead() {
    ReadSet readSet =
        new ReadSet(
            CommitRequest.newBuilder()
                .addReadPredicates(PredicateCodec.encodePredicate(BoundPredicate.ALWAYS_TRUE))
                .build(),
            ChangedFiles.NONE);
    Upload upload = new Upload(1, 1);
    PartStore parts =
        new PartStore(
            new MemoryObjectStore(InstantSource.system()),
            new PartCache(1 << 20),
            SystemScheduler.getInstance());
    List<DataFile> files =
        IntStream.range(0, 10_000)
            .mapToObj(
                index ->
                    DataFile.builder()
                        .setPath(upload.createDataKey("f" + index))
                        .setRowCount(1)
                        .build())
            .toList();
    FileSet staged = FileSets.stageFiles(files, new PartWriter(parts, upload)).join();

    assertThat(readSet.needsAnyPart(DataChange.newBuilder().setAdded(staged).build())).isTrue();
    assertThat(readSet.needsAnyPart(DataChange.newBuilder().setRemoved(staged).build())).isTrue();
    assertThat(
            readSet.needsAnyPart(
                DataChange.newBuilder()
                    .setKind(DataChange.Kind.COMPACTION)
                    .setAdded(staged)
                    .setRemoved(staged)
                    .build()))
        .isFalse();
  }

  /** A test of each predicate on each file would take 10 billion steps, which is minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void testsAFileAgainstFewOfManyPredicates() {
    int predicateCount = 50_000;
    CommitRequest.Builder request = CommitRequest.newBuilder();
    for (long index = 0; index < predicateCount; index++) {
      request.addReadPredicates(
          PredicateCodec.encodePredicate(
              new BoundPredicate.In(1, List.of(Value.ofLong(4 * index)), false, false)));
    }
    ReadSet readSet = new ReadSet(request.build(), ChangedFiles.NONE);
    String path = new Upload(1, 1).createDataKey("file");

    assertThat(IntStream.range(0, 4 * predicateCount))
        .allMatch(
            tag ->
                readSet.mayHaveRead(
                        DataFile.builder()
                            .setPath(path)
                            .setRowCount(1)
                            .addPartitionValue(1, Value.ofLong(tag))
                            .build())
                    == (tag % 4 == 0));
  }
}
