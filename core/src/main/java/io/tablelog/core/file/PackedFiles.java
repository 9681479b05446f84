package io.tablelog.core.file;

/**
 * Sorted files that stay in memory for long. They take about a quarter less than a {@link
 * FileList}, because they have no offsets and share their partitions. Every access copies.
 */
public final class PackedFiles implements FileSequence {
  private final FrontCodedStrings encodings;
  private final int encodedByteCount;

  public PackedFiles(FileList files) {
    encodedByteCount = files.getEncodedByteCount();
    FrontCodedStrings.Builder builder = new FrontCodedStrings.Builder(encodedByteCount);
    for (int index = 0; index < files.size(); index++) {
      DataFile file = files.get(index);
      builder.addString(file.bytes, file.offset, file.end);
    }
    encodings = builder.build();
  }

  @Override
  public int size() {
    return encodings.size();
  }

  @Override
  public DataFile get(int index) {
    ByteWriter encoding = encodings.createCursor().readString(index);
    return new DataFile(encoding.bytes, 0, encoding.length);
  }

  @Override
  public FileList subList(int fromIndex, int toIndex) {
    int fileByteCount = encodedByteCount / size() + 2;
    FileList.Builder files = new FileList.Builder((toIndex - fromIndex) * fileByteCount);
    FrontCodedStrings.Cursor cursor = encodings.createCursor();
    for (int index = fromIndex; index < toIndex; index++) {
      ByteWriter encoding = cursor.readString(index);
      files.addEncoding(encoding.bytes, 0, encoding.length);
    }
    return files.buildUntrimmed();
  }

  @Override
  public int getEncodedByteCount() {
    return encodedByteCount;
  }

  @Override
  public long getMemoryByteCount() {
    return encodings.getMemoryByteCount();
  }
}
