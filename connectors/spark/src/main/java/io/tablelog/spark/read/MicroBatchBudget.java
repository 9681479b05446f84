package io.tablelog.spark.read;

/** How much more input a micro-batch takes. The input that exhausts a limit may exceed it. */
final class MicroBatchBudget {
  private long fileCount;
  private long byteCount;
  private long rowCount;

  MicroBatchBudget(long fileCount, long byteCount, long rowCount) {
    this.fileCount = fileCount;
    this.byteCount = byteCount;
    this.rowCount = rowCount;
  }

  static MicroBatchBudget createUnlimited() {
    return new MicroBatchBudget(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  void subtractInput(long inputFileCount, long inputByteCount, long inputRowCount) {
    fileCount -= inputFileCount;
    byteCount -= inputByteCount;
    rowCount -= inputRowCount;
  }

  boolean isExhausted() {
    return fileCount <= 0 || byteCount <= 0 || rowCount <= 0;
  }
}
