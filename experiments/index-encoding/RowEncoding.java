package io.tablelog.core.index;

import com.github.luben.zstd.Zstd;
import io.tablelog.core.file.FileList;
import java.util.ArrayList;
import java.util.List;

/** Blocks of whole file encodings. With compression, this is the product's format. */
record RowEncoding(boolean isCompressed) implements PartEncoding {
  @Override
  public List<byte[]> encodePart(FileList files) {
    List<byte[]> blocks = new ArrayList<>();
    for (FileList remaining = files; !remaining.isEmpty(); ) {
      int count = remaining.countFilesWithin(128 << 10);
      byte[] bytes = remaining.subList(0, count).toBytes().toByteArray();
      blocks.add(isCompressed ? Zstd.compress(bytes, 1) : bytes);
      remaining = remaining.subList(count, remaining.size());
    }
    return blocks;
  }

  @Override
  public LoadedPart decodePart(List<byte[]> chunks) {
    SortedFiles files =
        new SortedFiles(
            chunks.stream()
                .map(chunk -> isCompressed ? Zstd.decompress(chunk) : chunk.clone())
                .map(FileList::wrapTrusted)
                .toList());
    return new LoadedPart() {
      @Override
      public FileList readFiles(int from, int to) {
        List<FileList> slices = new ArrayList<>();
        files.collectSlices(from, to, slices);
        FileList.Builder result =
            new FileList.Builder(slices.stream().mapToInt(FileList::getEncodedByteCount).sum());
        slices.forEach(result::addAll);
        return result.build();
      }

      @Override
      public long getMemoryByteCount() {
        return files.getMemoryByteCount();
      }
    };
  }
}
