package io.tablelog.parquet.copy;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjIntConsumer;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * The result of a {@link FileCopier}, which maps positions in its inputs to those in its outputs.
 *
 * @param copiedPositions for each input, the rows that the outputs have; nobody may modify them
 * @param isSorted whether the outputs have the rows in another order than the inputs
 */
public record FileCopy(
    List<DataFile> inputs,
    List<RoaringBitmap> copiedPositions,
    List<DataFile> outputs,
    boolean isSorted)
    implements Serializable {
  public FileCopy {
    inputs = List.copyOf(inputs);
    copiedPositions = List.copyOf(copiedPositions);
    outputs = List.copyOf(outputs);
    long inputRowCount =
        copiedPositions.stream().mapToLong(RoaringBitmap::getLongCardinality).sum();
    long outputRowCount = outputs.stream().mapToLong(DataFile::getPhysicalRowCount).sum();
    checkArgument(
        inputRowCount == outputRowCount,
        "A copy of %s rows has %s rows",
        inputRowCount,
        outputRowCount);
  }

  public Partition getPartition() {
    return inputs.get(0).getPartition();
  }

  /**
   * Returns for each output the positions of the rows that are at {@code inputPositions}, which has
   * a subset of the copied positions for each input. A sorted copy reads row ids to find them,
   * because its permutation would take 4 bytes for each row.
   */
  public List<RoaringBitmap> translatePositions(
      List<RoaringBitmap> inputPositions, TableReader reader) {
    return isSorted && !inputPositions.stream().allMatch(RoaringBitmap::isEmpty)
        ? translateByRowId(inputPositions, reader)
        : translateByRank(inputPositions, LongUnaryOperator.identity());
  }

  /** Like the other form, for a sorted copy whose {@code permutation} is known. */
  public List<RoaringBitmap> translatePositions(
      List<RoaringBitmap> inputPositions, RowPermutation permutation) {
    return translateByRank(inputPositions, permutation::getOutputRank);
  }

  public long getRowCount() {
    return outputs.stream().mapToLong(DataFile::getPhysicalRowCount).sum();
  }

  private List<RoaringBitmap> translateByRank(
      List<RoaringBitmap> inputPositions, LongUnaryOperator getOutputRank) {
    List<RoaringBitmap> translated = outputs.stream().map(output -> new RoaringBitmap()).toList();
    long inputStart = 0;
    NavigableMap<Long, RoaringBitmap> outputsByStart = new TreeMap<>();
    long outputStart = 0;
    for (int outputIndex = 0; outputIndex < outputs.size(); outputIndex++) {
      outputsByStart.put(outputStart, translated.get(outputIndex));
      outputStart += outputs.get(outputIndex).getPhysicalRowCount();
    }
    for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
      RoaringBitmap copied = copiedPositions.get(inputIndex);
      for (int position : inputPositions.get(inputIndex)) {
        long rank = getOutputRank.applyAsLong(inputStart + copied.rankLong(position) - 1);
        Map.Entry<Long, RoaringBitmap> output = requireNonNull(outputsByStart.floorEntry(rank));
        output.getValue().add((int) (rank - output.getKey()));
      }
      inputStart += copied.getLongCardinality();
    }
    return translated;
  }

  private List<RoaringBitmap> translateByRowId(
      List<RoaringBitmap> inputPositions, TableReader reader) {
    Map<DataFile, RoaringBitmap> positionsByFile = new LinkedHashMap<>();
    Streams.forEachPair(inputs.stream(), inputPositions.stream(), positionsByFile::put);
    positionsByFile.values().removeIf(RoaringBitmap::isEmpty);
    checkArgument(
        positionsByFile.keySet().stream().allMatch(DataFile::hasLineage),
        "One of %s has no row ids",
        positionsByFile.keySet());
    List<Field> columns = List.of(RowLineage.ROW_ID);
    Roaring64NavigableMap rowIds = new Roaring64NavigableMap();
    reader
        .openFiles(
            List.copyOf(positionsByFile.keySet()),
            columns,
            file -> requireNonNull(positionsByFile.get(file)))
        .forEachRemaining(input -> readRowIds(input, (rowId, position) -> rowIds.addLong(rowId)));
    List<RoaringBitmap> translated = new ArrayList<>();
    reader
        .openFiles(outputs, columns)
        .forEachRemaining(output -> translated.add(findRows(output, rowIds)));
    return translated;
  }

  private static RoaringBitmap findRows(DataFileReader file, Roaring64NavigableMap rowIds) {
    RoaringBitmap positions = new RoaringBitmap();
    readRowIds(
        file,
        (rowId, position) -> {
          if (rowIds.contains(rowId)) {
            positions.add(position);
          }
        });
    return positions;
  }

  private static void readRowIds(DataFileReader file, ObjIntConsumer<Long> sink) {
    file.readRows((row, position) -> sink.accept((Long) requireNonNull(row[0]), position));
  }
}
