package io.tablelog.parquet.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rank in the outputs of each row of a sorted {@link FileCopy}. With it, a translation of
 * positions reads nothing, which a compaction needs beside writers that never pause.
 */
public final class RowPermutation {
  /** The memory for each row while the permutation is computed. A quarter of it stays in use. */
  public static final int PEAK_ROW_BYTE_COUNT = 16;

  /** By the rank of a row among the copied ones, its rank in the outputs. */
  private final int[] outputRanks;

  /** Reads the row ids of the inputs, which must all have some, and of the outputs. Blocks. */
  public RowPermutation(FileCopy copy, TableReader reader) {
    int rowCount = Math.toIntExact(copy.getRowCount());
    List<Field> columns = List.of(RowLineage.ROW_ID);
    long[] sortedIds = new long[rowCount];
    readRowIds(reader.openFiles(copy.outputs(), columns), (rank, rowId) -> sortedIds[rank] = rowId);
    Arrays.sort(sortedIds);
    int[] ranksById = new int[rowCount];
    readRowIds(
        reader.openFiles(copy.outputs(), columns),
        (rank, rowId) -> ranksById[Arrays.binarySearch(sortedIds, rowId)] = rank);
    Map<DataFile, RoaringBitmap> positions = new HashMap<>();
    Streams.forEachPair(copy.inputs().stream(), copy.copiedPositions().stream(), positions::put);
    int[] ranks = new int[rowCount];
    readRowIds(
        reader.openFiles(copy.inputs(), columns, file -> requireNonNull(positions.get(file))),
        (rank, rowId) -> ranks[rank] = ranksById[Arrays.binarySearch(sortedIds, rowId)]);
    outputRanks = ranks;
  }

  long getOutputRank(long inputRank) {
    return outputRanks[(int) inputRank];
  }

  private interface RowIdSink {
    void addRowId(int rank, long rowId);
  }

  private static void readRowIds(Iterator<DataFileReader> files, RowIdSink sink) {
    for (int rank = 0; files.hasNext(); ) {
      DataFileReader file = files.next();
      for (RowBatch batch = file.readBatch(); batch != null; batch = file.readBatch()) {
        for (int index = 0; index < batch.getRowCount(); index++) {
          sink.addRowId(rank++, ((LongVector) batch.getColumn(0)).getLong(index));
        }
      }
    }
  }
}
