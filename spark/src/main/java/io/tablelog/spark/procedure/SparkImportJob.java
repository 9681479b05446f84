package io.tablelog.spark.procedure;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.FileStores;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.Transfers;
import io.tablelog.jobs.importing.FileInspector;
import io.tablelog.jobs.importing.ImportSource;
import io.tablelog.spark.session.StorageAccess;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.Warehouse;
import java.io.Serializable;
import java.util.List;
import java.util.function.Supplier;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;

/** An import whose footers are read by executors. The driver lists the directory. */
final class SparkImportJob extends Job {
  private static final int FILES_PER_TASK = 1000;
  private static final int FOOTER_CONCURRENCY = 64;

  private final StorageAccess storage;
  private final Supplier<ImportSource> listSource;

  private record ListedFile(String key, long byteCount) implements Serializable {}

  private SparkImportJob(TableVersion head, Supplier<ImportSource> listSource) {
    super(head.table());
    this.storage = head.storage();
    this.listSource = listSource;
  }

  /** Creates the job, and also the table if it does not exist. */
  static SparkImportJob createJob(Warehouse warehouse, String tableName, String location) {
    FileStores stores = warehouse.getStorage().getStores();
    Supplier<ImportSource> listSource =
        Suppliers.memoize(() -> ImportSource.listDirectory(stores, location));
    try {
      return new SparkImportJob(warehouse.loadHead(tableName), listSource);
    } catch (TableNotFoundException e) {
      warehouse.getCatalog().createTable(tableName, listSource.get().inferDefinition(stores));
      return new SparkImportJob(warehouse.loadHead(tableName), listSource);
    }
  }

  @Override
  protected JobResult runAttempt(@Nullable BatchId batch) {
    ImportSource source = listSource.get();
    List<DataFile> files = inspectFiles(storage, table.getSnapshot().getDefinition(), source);
    Committed committed =
        batch == null
            ? table.importFiles(source.directory(), files)
            : table.importFiles(source.directory(), files, batch);
    return JobResult.createResult(committed, files, List.of(), 1);
  }

  private static List<DataFile> inspectFiles(
      StorageAccess storage, TableDefinition definition, ImportSource source) {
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
        .filter(file -> file.getRowCount() > 0)
        .collect();
  }
}
