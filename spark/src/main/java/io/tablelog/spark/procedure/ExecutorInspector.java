package io.tablelog.spark.procedure;

import com.google.common.collect.Lists;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.importing.FileInspector;
import io.tablelog.jobs.importing.ImportSource;
import io.tablelog.jobs.importing.SourceInspector;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.spark.session.StorageAccess;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;

/** Reads the footers of an import on executors. */
record ExecutorInspector(StorageAccess storage) implements SourceInspector, Serializable {
  private static final int FILES_PER_TASK = 1000;
  private static final int FOOTER_CONCURRENCY = 64;

  private record ListedFile(String key, long byteCount) implements Serializable {}

  @Override
  public List<DataFile> inspectFiles(ImportSource source, TableDefinition definition) {
    String directory = source.directory();
    List<ListedFile> listed =
        source.files().stream().map(file -> new ListedFile(file.key(), file.byteCount())).toList();
    return JavaSparkContext.fromSparkContext(SparkSession.active().sparkContext())
        .parallelize(listed, 1 + listed.size() / FILES_PER_TASK)
        .mapPartitions(
            files ->
                Transfers.runConcurrently(
                        Lists.newArrayList(files),
                        FOOTER_CONCURRENCY,
                        file ->
                            FileInspector.inspectFile(
                                storage.getStores(),
                                definition,
                                directory,
                                file.key(),
                                file.byteCount()))
                    .iterator())
        .collect();
  }
}
