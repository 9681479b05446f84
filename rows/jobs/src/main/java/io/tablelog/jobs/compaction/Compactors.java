package io.tablelog.jobs.compaction;

import io.tablelog.client.Table;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.parquet.store.FileStores;

/** Creates compactors for Tablelog's engines. Programs call {@code DataEngine.createCompactor}. */
public final class Compactors {
  private Compactors() {}

  public static Compactor createCompactor(
      Table table,
      FileStores fileStores,
      CompactionOptions options,
      GroupCopier copier,
      ProgressListener progress) {
    return new Compactor(table, fileStores, options, copier, progress);
  }
}
