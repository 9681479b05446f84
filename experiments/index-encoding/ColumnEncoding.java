package io.tablelog.core.index;

import com.github.luben.zstd.Zstd;
import io.tablelog.core.file.FileList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One column per field of the file encoding, split into byte planes like Parquet's
 * BYTE_STREAM_SPLIT. Each column has a plane of lengths, then one plane per byte position. A
 * constant plane takes one byte in memory. It handles only the files of {@link SyntheticTable}.
 *
 * @param staysColumnar whether plans gather from the planes, or loading converts them to rows
 */
record ColumnEncoding(boolean staysColumnar) implements PartEncoding {
  // v: varint; s: length-prefixed string; b: byte; z: bytes through a zero.
  private static final String FIELDS = "vbzb" + "bvvs" + "bvv" + "vbss".repeat(4);

  @Override
  public List<byte[]> encodePart(FileList files) {
    List<List<byte[]>> columns = new ArrayList<>();
    for (int field = 0; field < FIELDS.length(); field++) {
      columns.add(new ArrayList<>(List.of(new byte[files.size()])));
    }
    for (int row = 0; row < files.size(); row++) {
      byte[] bytes = files.get(row).toBytes();
      for (int field = 0, offset = 0; field < FIELDS.length(); field++) {
        int length = measureField(FIELDS.charAt(field), bytes, offset);
        List<byte[]> planes = columns.get(field);
        planes.get(0)[row] = (byte) length;
        for (int plane = 1; plane <= length; plane++) {
          if (plane == planes.size()) {
            planes.add(new byte[files.size()]);
          }
          planes.get(plane)[row] = bytes[offset++];
        }
      }
    }
    List<byte[]> chunks = new ArrayList<>();
    for (List<byte[]> planes : columns) {
      chunks.add(new byte[] {(byte) planes.size()});
      planes.forEach(plane -> chunks.add(Zstd.compress(plane, 1)));
    }
    return chunks;
  }

  @Override
  public LoadedPart decodePart(List<byte[]> chunks) {
    byte[][][] columns = new byte[FIELDS.length()][][];
    int rowCount = 0;
    for (int field = 0, chunk = 0; field < columns.length; field++) {
      columns[field] = new byte[chunks.get(chunk++)[0]][];
      for (int index = 0; index < columns[field].length; index++) {
        byte[] plane = Zstd.decompress(chunks.get(chunk++));
        rowCount = plane.length;
        boolean isConstant = Arrays.equals(plane, 1, rowCount, plane, 0, rowCount - 1);
        columns[field][index] = isConstant ? new byte[] {plane[0]} : plane;
      }
    }
    Planes planes = new Planes(columns);
    return staysColumnar ? planes : new Rows(planes.readFiles(0, rowCount));
  }

  private static int measureField(char kind, byte[] bytes, int offset) {
    int length = 1;
    while ((kind == 'v' && bytes[offset + length - 1] < 0)
        || (kind == 'z' && bytes[offset + length - 1] != 0)) {
      length++;
    }
    return kind == 's' ? 1 + bytes[offset] : length;
  }

  private record Planes(byte[][][] columns) implements LoadedPart {
    @Override
    public FileList readFiles(int from, int to) {
      // Every synthetic file is shorter than 128 bytes, so its length prefix is one byte.
      byte[] bytes = new byte[(to - from) * 128];
      int offset = 0;
      for (int row = from; row < to; row++) {
        int start = offset++;
        for (byte[][] planes : columns) {
          int length = readByte(planes[0], row);
          for (int plane = 1; plane <= length; plane++) {
            bytes[offset++] = readByte(planes[plane], row);
          }
        }
        bytes[start] = (byte) (offset - start - 1);
      }
      return FileList.wrapTrusted(Arrays.copyOf(bytes, offset));
    }

    @Override
    public long getMemoryByteCount() {
      return Arrays.stream(columns).flatMap(Arrays::stream).mapToLong(plane -> plane.length).sum();
    }

    private static byte readByte(byte[] plane, int row) {
      return plane[plane.length == 1 ? 0 : row];
    }
  }

  private record Rows(FileList files) implements LoadedPart {
    @Override
    public FileList readFiles(int from, int to) {
      FileList slice = files.subList(from, to);
      return new FileList.Builder(slice.getEncodedByteCount()).addAll(slice).build();
    }

    @Override
    public long getMemoryByteCount() {
      return files.getEncodedByteCount() + (long) Integer.BYTES * files.size();
    }
  }
}
