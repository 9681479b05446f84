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
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.internal.SQLConf;
import scala.Tuple2;

/** Reads the footers of an import on executors. */
record ExecutorInspector(StorageAccess storage) implements SourceInspector, Serializable {
  private static final int FILES_PER_TASK = 1000;
  private static final int FOOTER_CONCURRENCY = 64;

  @Override
  public Optional<ZoneId> findTimeZone() {
    return Optional.of(DateTimeUtils.getZoneId(SQLConf.get().sessionLocalTimeZone()));
  }

  @Override
  public List<DataFile> inspectFiles(ImportSource source, TableDefinition definition) {
    String directory = source.directory();
    ZoneId timeZone = findTimeZone().orElseThrow();
    // A session may use Kryo for RDD elements, which cannot serialize a record.
    List<Tuple2<String, Long>> listed =
        source.files().stream().map(file -> new Tuple2<>(file.key(), file.byteCount())).toList();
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
                                file._1(),
                                file._2(),
                                timeZone))
                    .iterator())
        .collect();
  }
}
