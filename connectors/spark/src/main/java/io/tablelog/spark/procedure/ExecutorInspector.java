package io.tablelog.spark.procedure;

import com.google.common.collect.Lists;
import io.tablelog.client.FileAllocator;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.importing.CopyTarget;
import io.tablelog.jobs.importing.FileInspector;
import io.tablelog.jobs.importing.ImportSource;
import io.tablelog.jobs.importing.InspectedFile;
import io.tablelog.jobs.importing.SourceInspector;
import io.tablelog.parquet.store.TaskUploads;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.spark.session.StorageAccess;
import io.tablelog.spark.session.TableFiles;
import java.io.Serializable;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.internal.SQLConf;
import scala.Tuple2;

/** Inspects and copies the files of an import on executors. */
record ExecutorInspector(StorageAccess storage) implements SourceInspector, Serializable {
  private static final int FILES_PER_TASK = 1000;
  private static final int FOOTER_CONCURRENCY = 64;
  private static final int MAX_COPY_TASK_COUNT = 10_000;

  @Override
  public Optional<ZoneId> findTimeZone() {
    return Optional.of(DateTimeUtils.getZoneId(SQLConf.get().sessionLocalTimeZone()));
  }

  @Override
  public List<InspectedFile> inspectFiles(ImportSource source, TableDefinition definition) {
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
                    .stream()
                    .map(inspected -> new Tuple2<>(inspected.file(), inspected.defects()))
                    .iterator())
        .collect()
        .stream()
        .map(pair -> new InspectedFile(pair._1(), pair._2()))
        .toList();
  }

  @Override
  public List<DataFile> copyFiles(List<DataFile> files, CopyTarget target) {
    TableDefinition definition = target.definition();
    String location = target.location();
    FileAllocator allocator = target.allocator();
    List<List<DataFile>> copies =
        JavaSparkContext.fromSparkContext(SparkSession.active().sparkContext())
            .parallelize(files, Math.min(files.size(), MAX_COPY_TASK_COUNT))
            .<List<DataFile>>map(
                file ->
                    new ArrayList<>(
                        new CopyTarget(
                                definition,
                                location,
                                new TableFiles(storage, location, definition).getObjectStore(),
                                allocator)
                            .copyFile(file, storage.getStores(), TableFiles.getWriterOptions())))
            .collect();
    TaskUploads.checkUploads(target.store(), copies);
    return copies.stream().flatMap(List::stream).toList();
  }
}
