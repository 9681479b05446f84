package io.tablelog.connectorfaults;

import io.tablelog.cli.cluster.LocalCluster;
import io.tablelog.storage.ObjectStore;
import java.util.List;
import java.util.LongSummaryStatistics;

/** The checkpoints of the Spark streams, in a {@code store} that is rooted at {@link #LOCATION}. */
record SparkCheckpoints(ObjectStore store) {
  static final String LOCATION = "s3a://" + LocalCluster.BUCKET + "/checkpoints";

  /** Returns the names of the files in the offset log of {@code writer}. */
  List<String> listOffsetLog(String writer) {
    String prefix = writer + "/offsets/";
    return store.listObjects(prefix, "").join().objects().stream()
        .map(object -> object.key().substring(prefix.length()))
        .toList();
  }

  /** Returns the range of the batch ids in the offset log of {@code writer}. */
  LongSummaryStatistics readBatchIds(String writer) {
    return listOffsetLog(writer).stream()
        .filter(name -> name.matches("\\d+"))
        .mapToLong(Long::parseLong)
        .summaryStatistics();
  }
}
