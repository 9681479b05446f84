package io.tablelog.planner;

import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.planner.engine.Action;
import io.tablelog.planner.engine.KeyHashes;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.TargetCursor;
import io.tablelog.planner.engine.TargetFile;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.roaringbitmap.RoaringBitmap;

/**
 * Evaluates a {@link Merge} for the planner.
 *
 * @param hashMask keeps few bits of each key hash, to cause collisions
 * @param singleThreaded whether tasks do everything on their own thread, so that a run replays
 */
record MergeEngine(
    String tableId,
    Merge merge,
    List<Field> fields,
    long hashMask,
    int maxFileRowCount,
    boolean singleThreaded,
    int maxMatchCount)
    implements RowEngine {
  private static final FileStores FILE_STORES = new FileStores(Map.of());

  List<Field> getKeyFields() {
    return fields.subList(0, merge.keyCount());
  }

  MergeEngine withMaxMatchCount(int count) {
    return new MergeEngine(
        tableId, merge, fields, hashMask, maxFileRowCount, singleThreaded, count);
  }

  @Override
  public int getMaxMatchCount() {
    return maxMatchCount;
  }

  @Override
  public boolean matchesByKeysAlone() {
    return merge.residualModulus() == 1;
  }

  @Override
  public ObjectStore getTableStore() {
    return TestTable.findStore(tableId);
  }

  @Override
  public FileStores getFileStores() {
    return FILE_STORES;
  }

  @Override
  public Executor getExecutor() {
    return singleThreaded ? Runnable::run : RowEngine.super.getExecutor();
  }

  @Override
  public WriterOptions getWriterOptions() {
    return WriterOptions.DEFAULT.withMaxRowCount(maxFileRowCount);
  }

  @Override
  public void scanKeys(TargetFile file, RoaringBitmap positions, KeyConsumer consumer) {
    KeyHashes.scanColumns(
        file,
        getKeyFields(),
        positions,
        (position, hash) -> consumer.acceptKey(position, hash & hashMask));
  }

  @Override
  public RoaringBitmap selectRows(TargetFile file, RoaringBitmap positions) {
    RoaringBitmap selected = new RoaringBitmap();
    file.openRows(fields, positions)
        .readRows(
            (values, position) ->
                Merge.findClause(merge.notMatchedBySource(), Row.fromArray(values), 0)
                    .ifPresent(clause -> selected.add(position)));
    return selected;
  }

  @Override
  public TargetCursor openCursor(TargetFile file, RoaringBitmap positions) {
    List<Row> rows = new ArrayList<>();
    file.openRows(fields, positions)
        .readRows((values, position) -> rows.add(Row.fromArray(values)));
    return new TargetCursor() {
      private int index = -1;

      @Override
      public void advanceRow() {
        index++;
      }

      @Override
      public boolean matchesRow(byte[] sourceRow) {
        return merge.matchesRows(rows.get(index), Row.fromBytes(sourceRow));
      }

      @Override
      public Action evaluateClauses(List<byte[]> matches, RowBatch output) {
        long sum = matches.stream().map(Row::fromBytes).mapToLong(Row::value).sum();
        Merge.Clause clause =
            Merge.findClause(
                    matches.isEmpty() ? merge.notMatchedBySource() : merge.matched(),
                    rows.get(index),
                    sum)
                .orElse(null);
        if (clause == null || clause.effect() == Merge.Effect.DELETE) {
          return clause == null ? Action.NONE : Action.DELETE;
        }
        clause.updateRow(rows.get(index), sum).appendTo(output);
        return Action.UPDATE;
      }
    };
  }

  @Override
  public InsertEvaluator createInsertEvaluator() {
    return (sourceRow, output) -> {
      Row row = Row.fromBytes(sourceRow);
      boolean inserts = Merge.findClause(merge.notMatched(), row, 0).isPresent();
      if (inserts) {
        row.appendTo(output);
      }
      return inserts;
    };
  }
}
