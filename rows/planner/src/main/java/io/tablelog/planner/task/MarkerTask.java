package io.tablelog.planner.task;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterators;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.jobs.markers.KeyDigests;
import io.tablelog.jobs.markers.MarkerReader;
import io.tablelog.jobs.markers.MarkerWriter;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.planner.source.KeySummary;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Writes the delete markers for some of the rows that a statement deletes. */
public record MarkerTask(List<DeletedRows> inputs) implements Serializable {
  private static final long NULL_SEQUENCE = Long.MIN_VALUE;

  /** The keys that a search for replaced markers holds in memory at a time. */
  private static final int MAX_SEARCHED_KEY_COUNT = 1 << 21;

  /** A purge holds the markers of one file in memory. */
  private static final int MAX_FILE_ROW_COUNT = 1 << 20;

  private static final int FILE_WEIGHT = 64 << 10;
  private static final int ROW_WEIGHT = 32;

  /**
   * Rows of one file.
   *
   * @param positions null for all of its live rows
   */
  public record DeletedRows(DataFile file, @Nullable RoaringBitmap positions)
      implements Serializable {
    /** Returns the cost of their markers, in bytes. */
    public long getWeight() {
      return FILE_WEIGHT
          + ROW_WEIGHT
              * (positions == null ? file.getLiveRowCount() : positions.getLongCardinality());
    }
  }

  /**
   * The uploaded markers.
   *
   * @param replaceable matches each marker with a key that they may replace
   */
  public record Result(List<DataFile> files, Predicate replaceable) implements Serializable {}

  private interface RowConsumer {
    void acceptRow(RowBatch keys, int rowIndex, long sequence);
  }

  public long getWeight() {
    return inputs.stream().mapToLong(DeletedRows::getWeight).sum();
  }

  /** Gives each row a marker with its own sequence value. A null would make no change late. */
  public Result writeMarkers(StatementPlan plan) {
    KeyBounds bounds = new KeyBounds(plan.definition());
    try (var markers =
        MarkerWriter.createForKeys(
            plan.definition(),
            plan.getStore(),
            plan.allocator(),
            plan.engine()
                .getWriterOptions()
                .withLineage(false)
                .withMaxRowCount(MAX_FILE_ROW_COUNT))) {
      readRows(
          plan,
          (keys, rowIndex, sequence) -> {
            bounds.addRow(keys, rowIndex, sequence);
            if (sequence != NULL_SEQUENCE) {
              markers.writeMarker(keys, rowIndex, sequence);
            }
          });
      var vectors = new DeletionVectorWriter(plan.getStore(), plan.allocator()::allocateVectorPath);
      List<DataFile> files = markers.finishFiles(vectors, plan.startTimeMs());
      Transfers.awaitResult(vectors.uploadVectors());
      return new Result(files, bounds.matchHigherMarkers());
    }
  }

  /** Returns, by path, the markers in {@code markerFiles} that are above a row of their key. */
  public ImmutableMap<String, RoaringBitmap> findReplacedMarkers(
      StatementPlan plan, List<DataFile> markerFiles) {
    MarkerSearch search = new MarkerSearch(plan.createReader(), markerFiles);
    readRows(plan, search::addRow);
    search.searchFiles();
    return ImmutableMap.copyOf(search.positionsByPath);
  }

  private void readRows(StatementPlan plan, RowConsumer consumer) {
    List<Field> columns = MarkerWriter.listMarkerColumns(plan.definition());
    List<DataFile> wholeFiles = new ArrayList<>();
    Map<DataFile, RoaringBitmap> positionsByFile = new LinkedHashMap<>();
    for (DeletedRows input : inputs) {
      if (input.positions() == null) {
        wholeFiles.add(input.file());
      } else {
        positionsByFile.put(input.file(), input.positions());
      }
    }
    TableReader reader = plan.createReader();
    Iterators.concat(
            reader.openFiles(wholeFiles, columns),
            reader.openFiles(
                List.copyOf(positionsByFile.keySet()),
                columns,
                file -> requireNonNull(positionsByFile.get(file))))
        .forEachRemaining(
            rows -> {
              for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                LongVector sequences = (LongVector) batch.getColumn(columns.size() - 1);
                for (int index = 0; index < batch.getRowCount(); index++) {
                  consumer.acceptRow(
                      batch,
                      index,
                      sequences.isNull(index) ? NULL_SEQUENCE : sequences.getLong(index));
                }
              }
            });
  }

  /** Summarizes keys and their lowest sequence value as a predicate of bounded size. */
  private static final class KeyBounds {
    private final Field sequenceColumn;
    private final List<KeySummary> summaries = new ArrayList<>();
    private long minSequence = Long.MAX_VALUE;

    KeyBounds(TableDefinition definition) {
      List<Field> columns = MarkerWriter.listMarkerColumns(definition);
      sequenceColumn = columns.get(columns.size() - 1);
      for (Field field : definition.getKeyFields()) {
        summaries.add(
            new KeySummary(field, definition.getPartitioning().isSourceInAnySpec(field.id())));
      }
    }

    void addRow(RowBatch keys, int rowIndex, long sequence) {
      for (int column = 0; column < summaries.size(); column++) {
        summaries.get(column).addValue(((ScalarVector) keys.getColumn(column)).getValue(rowIndex));
      }
      minSequence = Math.min(minSequence, sequence);
    }

    Predicate matchHigherMarkers() {
      return Predicates.and(
          Predicates.and(summaries.stream().map(KeySummary::toPredicate).toList()),
          minSequence == NULL_SEQUENCE || minSequence == Long.MAX_VALUE
              ? Predicates.alwaysTrue()
              : Predicates.greaterThan(sequenceColumn.name(), Value.ofLong(minSequence)));
    }
  }

  private static final class MarkerSearch {
    final Map<String, RoaringBitmap> positionsByPath = new HashMap<>();
    private final TableReader reader;
    private final List<DataFile> markerFiles;
    private final KeyDigests hasher;
    private LowestSequences sequencesByDigest = new LowestSequences();
    private KeyBounds bounds;

    MarkerSearch(TableReader reader, List<DataFile> markerFiles) {
      this.reader = reader;
      this.markerFiles = markerFiles;
      hasher = new KeyDigests(reader.getDefinition().getKeyFields());
      bounds = new KeyBounds(reader.getDefinition());
    }

    void addRow(RowBatch keys, int rowIndex, long sequence) {
      if (sequencesByDigest.getSize() == MAX_SEARCHED_KEY_COUNT) {
        searchFiles();
      }
      bounds.addRow(keys, rowIndex, sequence);
      sequencesByDigest.addSequence(hasher.computeDigest(keys, rowIndex), sequence);
    }

    void searchFiles() {
      BoundPredicate filter =
          bounds.matchHigherMarkers().bindToSchema(reader.getDefinition().getSchema());
      MarkerReader.readMarkers(
          reader,
          markerFiles.stream()
              .filter(file -> MarkerFiles.holdsDigests(file) || filter.mayMatch(file))
              .toList(),
          filter,
          (file, position, digest, sequence) -> {
            if (sequence > sequencesByDigest.getSequence(digest)) {
              positionsByPath
                  .computeIfAbsent(file.getPhysicalPath(), unused -> new RoaringBitmap())
                  .add(position);
            }
          });
      sequencesByDigest = new LowestSequences();
      bounds = new KeyBounds(reader.getDefinition());
    }
  }
}
