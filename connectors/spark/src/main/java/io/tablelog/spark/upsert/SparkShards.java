package io.tablelog.spark.upsert;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Ints;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.sequencer.ChangeShard;
import io.tablelog.sequencer.ShardedCommit;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.read.FeedTable;
import io.tablelog.spark.session.TableFiles;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToIntFunction;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.FlatMapFunction;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.EvalMode;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.catalyst.plans.JoinType;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.JoinHint;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.Utils;
import scala.Option;

/**
 * The changes of a batch, shuffled by ranges of their keys. In a table that is sorted by its key,
 * each task then reads only its own range. Later rounds reuse the shuffle's output.
 */
public final class SparkShards implements ShardedCommit.Shards {
  private static final String SHARD_COLUMN = "shard";

  private final TableFiles table;
  private final ChangeLayout layout;
  private final LogicalPlan writtenKeys;
  private final JavaRDD<InternalRow> rows;

  public SparkShards(
      TableFiles table, ChangeLayout layout, List<ChangeChunk> chunks, int shardCount) {
    this.table = table;
    this.layout = layout;
    SparkSession session = SparkSession.active();
    // A session may use Kryo for RDD elements, which cannot restore records.
    JavaRDD<InternalRow> input =
        JavaSparkContext.fromSparkContext(session.sparkContext())
            .parallelize(
                chunks.stream().map(Utils::serialize).toList(),
                Math.max(1, Math.min(chunks.size(), shardCount)))
            .flatMap(
                chunk ->
                    Transfers.awaitResult(
                        SparkShards.<ChangeChunk>decodeObject(chunk)
                            .readRows(table.getObjectStore(), layout.getFieldCount())));
    StructType rowType = layout.getRowType();
    Column[] keys =
        layout.listKeyOrdinals().stream()
            .map(ordinal -> functions.col(rowType.fieldNames()[ordinal]))
            .toArray(Column[]::new);
    Dataset<Row> changes = session.internalCreateDataFrame(input.rdd(), rowType, false);
    // Spark has no statistics of an RDD. The keys of one shard fit in the driver.
    writtenKeys =
        (shardCount == 1 ? changes.select(keys).hint("broadcast") : changes.select(keys))
            .queryExecution()
            .analyzed();
    ShardBounds bounds = ShardBounds.sampleBounds(layout, input, chunks, shardCount);
    rows =
        session
            .internalCreateDataFrame(
                input.mapPartitions(new AppendShardIndex(bounds)).rdd(),
                rowType.add(SHARD_COLUMN, DataTypes.IntegerType),
                false)
            .repartitionById(bounds.getShardCount(), functions.col(SHARD_COLUMN))
            .drop(SHARD_COLUMN)
            .queryExecution()
            .toRdd()
            .toJavaRDD();
  }

  /**
   * Returns the rows of a change feed that have a key of this batch. It reads the tasks' output,
   * because a second run of the write's query could return other keys.
   */
  public LogicalPlan selectChanges(LogicalPlan feed) {
    List<Field> keyFields = layout.definition().getKeyFields();
    List<Expression> equalities = new ArrayList<>();
    for (int index = 0; index < keyFields.size(); index++) {
      Attribute written = writtenKeys.output().apply(index);
      // Without a column that the feed lacks, the other key columns select a superset.
      FeedTable.findDataColumn(feed, keyFields.get(index).name())
          .map(
              stored ->
                  new EqualTo(
                      stored, new Cast(written, stored.dataType(), Option.empty(), EvalMode.TRY())))
          .ifPresent(equalities::add);
    }
    return new Join(
        feed,
        writtenKeys,
        JoinType.apply("leftsemi"),
        Option.apply(Expressions.combineConjuncts(equalities.stream())),
        JoinHint.NONE());
  }

  @Override
  public int getShardCount() {
    return rows.getNumPartitions();
  }

  @Override
  public <T extends Serializable> List<T> runTasks(
      List<Integer> shardIndexes, ShardedCommit.Task<T> task) {
    return Arrays.stream(
            rows.mapPartitions(new ShardFunction(table, layout, task))
                .collectPartitions(Ints.toArray(shardIndexes)))
        .map(results -> SparkShards.<T>decodeObject(results.get(0)))
        .toList();
  }

  private record AppendShardIndex(ShardBounds bounds)
      implements FlatMapFunction<Iterator<InternalRow>, InternalRow> {
    @Override
    public Iterator<InternalRow> call(Iterator<InternalRow> changes) {
      ToIntFunction<InternalRow> lookup = bounds.createLookup();
      return Iterators.transform(
          changes,
          change ->
              new JoinedRow(
                  change, new GenericInternalRow(new Object[] {lookup.applyAsInt(change)})));
    }
  }

  private record ShardFunction(TableFiles table, ChangeLayout layout, ShardedCommit.Task<?> task)
      implements FlatMapFunction<Iterator<InternalRow>, byte[]> {
    @Override
    public Iterator<byte[]> call(Iterator<InternalRow> changes) {
      ChangeReducer reducer = new ChangeReducer(layout);
      changes.forEachRemaining(reducer::addChange);
      ChangeShard shard =
          new ChangeShard(
              reducer.buildBatch(),
              table.getObjectStore(),
              table.storage().getStores(),
              TableFiles.getWriterOptions());
      return List.of(Utils.serialize(task.computeResult(shard))).iterator();
    }
  }

  @SuppressWarnings("TypeParameterUnusedInFormals")
  private static <T> T decodeObject(byte[] bytes) {
    return Utils.deserialize(bytes, SparkShards.class.getClassLoader());
  }
}
