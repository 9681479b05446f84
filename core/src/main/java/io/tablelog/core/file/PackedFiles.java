package io.tablelog.core.file;

import static io.tablelog.core.file.DataFile.OMISSION_BYTE_COUNT;
import static io.tablelog.core.file.DataFile.OMISSION_MARKER;

import com.google.common.collect.Iterables;

/**
 * Sorted files that stay in memory for long. They take about a quarter less than a {@link
 * FileList}, because they have no offsets and share their partitions. Every access copies.
 */
public final class PackedFiles implements FileSequence {
  private final FrontCodedStrings encodings;
  private final int encodedByteCount;

  /** If all files end with the omission marker and a hash, their encodings leave out both. */
  private final byte[] hashes;

  public PackedFiles(FileList files) {
    encodedByteCount = files.getEncodedByteCount();
    boolean hasHashes = Iterables.all(files, PackedFiles::endsWithHash);
    int suffixByteCount = hasHashes ? OMISSION_BYTE_COUNT : 0;
    ByteWriter hashWriter = new ByteWriter(hasHashes ? Long.BYTES * files.size() : 0);
    FrontCodedStrings.Builder builder =
        new FrontCodedStrings.Builder(encodedByteCount - suffixByteCount * files.size());
    for (DataFile file : files) {
      builder.addString(file.bytes, file.offset, file.end - suffixByteCount);
      if (hasHashes) {
        hashWriter.writeBytes(file.bytes, file.end - Long.BYTES, file.end);
      }
    }
    encodings = builder.build();
    hashes = hashWriter.toBytes();
  }

  @Override
  public int size() {
    return encodings.size();
  }

  @Override
  public DataFile get(int index) {
    ByteWriter encoding = readEncoding(encodings.createCursor(), index);
    return new DataFile(encoding.bytes, 0, encoding.length);
  }

  @Override
  public FileList subList(int fromIndex, int toIndex) {
    int fileByteCount = encodedByteCount / size() + 2;
    FileList.Builder files = new FileList.Builder((toIndex - fromIndex) * fileByteCount);
    FrontCodedStrings.Cursor cursor = encodings.createCursor();
    for (int index = fromIndex; index < toIndex; index++) {
      ByteWriter encoding = readEncoding(cursor, index);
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
    return encodings.getMemoryByteCount() + hashes.length;
  }

  /** Other bytes that equal the marker are restored just as well, so the file is not parsed. */
  private static boolean endsWithHash(DataFile file) {
    int markerOffset = file.end - OMISSION_BYTE_COUNT;
    return markerOffset > file.offset && file.hasOmissionMarker(markerOffset);
  }

  private ByteWriter readEncoding(FrontCodedStrings.Cursor cursor, int index) {
    ByteWriter encoding = cursor.readString(index);
    if (hashes.length > 0) {
      encoding.writeBytes(OMISSION_MARKER, 0, OMISSION_MARKER.length);
      encoding.writeBytes(hashes, Long.BYTES * index, Long.BYTES * (index + 1));
    }
    return encoding;
  }
}
