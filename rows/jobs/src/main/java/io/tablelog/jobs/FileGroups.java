package io.tablelog.jobs;

import io.tablelog.client.FileTotals;
import io.tablelog.core.file.DataFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;

/** Divides files into units of work. */
public final class FileGroups {
  private FileGroups() {}

  /** Splits {@code items} into consecutive runs of at most {@code maxWeight}, or of one item. */
  public static <T> List<List<T>> splitByWeight(
      Collection<T> items, ToLongFunction<T> weigher, long maxWeight) {
    List<List<T>> runs = new ArrayList<>();
    long runWeight = 0;
    for (T item : items) {
      long weight = weigher.applyAsLong(item);
      if (runs.isEmpty() || runWeight + weight > maxWeight) {
        runs.add(new ArrayList<>());
        runWeight = 0;
      }
      runs.get(runs.size() - 1).add(item);
      runWeight += weight;
    }
    return runs;
  }

  public static long sumByteCounts(Collection<DataFile> files) {
    return files.stream().mapToLong(DataFile::getByteCount).sum();
  }

  public static long sumRowCounts(Collection<DataFile> files) {
    return files.stream().mapToLong(DataFile::getLiveRowCount).sum();
  }

  public static FileTotals computeTotals(Collection<DataFile> files) {
    return new FileTotals(files.size(), sumRowCounts(files), sumByteCounts(files));
  }
}
