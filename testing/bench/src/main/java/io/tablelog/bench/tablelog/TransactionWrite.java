package io.tablelog.bench.tablelog;

import io.tablelog.bench.driver.ScanAnswer;
import io.tablelog.bench.history.FileArray;
import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.workload.KeyRange;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.FileAllocator;
import io.tablelog.core.file.DataFile;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A transaction that has made one scan. */
final class TransactionWrite extends TablelogWrite {
  private final AsyncTransaction transaction;
  private List<DataFile> scannedFiles;

  private record DatedFile(DataFile file, long creationMicros) {}

  TransactionWrite(BenchSchema schema, AsyncTransaction transaction, List<DataFile> scannedFiles) {
    super(schema);
    this.transaction = transaction;
    this.scannedFiles = scannedFiles;
  }

  @Override
  public ScanAnswer getScan() {
    List<DataFile> files = scannedFiles;
    return new ScanAnswer(
        transaction.getSnapshot().getVersion(), () -> BenchSchema.computeDigest(files));
  }

  @Override
  public Removal removeNewestFiles(int maxFileCount, KeyRange keys) {
    List<DataFile> selected =
        scannedFiles.stream()
            .filter(file -> keys.overlapsFile(BenchSchema.getKeyMinimum(file)))
            .map(file -> new DatedFile(file, BenchSchema.getCreationMicros(file)))
            .sorted(Comparator.comparingLong(DatedFile::creationMicros).reversed())
            .limit(maxFileCount)
            .map(DatedFile::file)
            .toList();
    scannedFiles = List.of();
    transaction.removeFiles(selected);
    FileArray files = new FileArray(selected.size());
    selected.forEach(
        file ->
            files.addFile(
                FileDigest.hashPath(file.getPath()),
                BenchSchema.getPartition(file),
                BenchSchema.getKeyMinimum(file)));
    return new Removal(files, selected.stream().mapToLong(DataFile::getLiveRowCount).sum());
  }

  @Override
  FileAllocator getFileAllocator() {
    return transaction.getFileAllocator();
  }

  @Override
  void addDataFiles(List<DataFile> files) {
    transaction.addFiles(files);
  }

  @Override
  CompletableFuture<Committed> sendCommit(BatchId batch) {
    return transaction.commitBatch(batch);
  }

  @Override
  public void close() {
    var unused = transaction.close();
  }
}
