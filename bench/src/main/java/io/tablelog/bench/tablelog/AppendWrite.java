/** A blind append. */
final class AppendWrite extends TablelogWrite {
  private final Append append;

  AppendWrite(Append append) {
    this.append = append;
  }

  @Override
  FileAllocator getFileAllocator() {
    return append.getFileAllocator();
  }

  @Override
  void addDataFiles(List<DataFile> files) {
    append.addFiles(files);
  }

  @Override
  CompletableFuture<Committed> sendCommit(BatchId batch) {
    return append.commitAsync(batch);
  }

  @Override
  public void close() {
    append.close();
  }
}
