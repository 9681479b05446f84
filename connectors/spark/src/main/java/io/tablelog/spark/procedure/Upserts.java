package io.tablelog.spark.procedure;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import io.tablelog.core.schema.Schema;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.write.InputColumns;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.plans.logical.Assignment;
import org.apache.spark.sql.catalyst.plans.logical.InsertAction;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.plans.logical.UpdateAction;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.expressions.Window;
import org.apache.spark.sql.functions;
import scala.Option;
import scala.collection.immutable.Seq;

/** Expresses the merge procedure as a MERGE command. */
final class Upserts {
  private Upserts() {}

  /**
   * Returns the command that replaces the rows that have a source row's key, or else inserts it.
   */
  static LogicalPlan createCommand(
      TableVersion version, String sourceName, List<String> keyColumns) {
    checkArgument(!keyColumns.isEmpty(), "Argument key must name at least one column");
    Schema schema = version.getSchema();
    List<Integer> keyOrdinals =
        keyColumns.stream().map(schema::getField).map(schema.getFields()::indexOf).toList();
    LogicalPlan input =
        InputColumns.resolveColumns(
            version, SparkSession.active().table(sourceName).queryExecution().normalized(), false);
    LogicalPlan source =
        requireUniqueKeys(
            input,
            keyOrdinals,
            "Source %s has several rows with key %s".formatted(sourceName, keyColumns));
    LogicalPlan target = Expressions.createRelation(schema);
    Seq<Assignment> assignments =
        Seqs.collect(
            Streams.zip(
                Seqs.stream(target.output()), Seqs.stream(source.output()), Assignment::new));
    return new MergeIntoTable(
        target,
        source,
        Expressions.combineConjuncts(
            keyOrdinals.stream()
                .map(
                    ordinal ->
                        new EqualTo(
                            target.output().apply(ordinal.intValue()),
                            source.output().apply(ordinal.intValue())))),
        Seqs.collect(Stream.of(new UpdateAction(Option.empty(), assignments, true))),
        Seqs.collect(Stream.of(new InsertAction(Option.empty(), assignments))),
        Seqs.of(),
        false);
  }

  private static LogicalPlan requireUniqueKeys(
      LogicalPlan input, List<Integer> keyOrdinals, String message) {
    // Columns are named by position, so that none needs quoting.
    String[] names =
        IntStream.range(0, input.output().size())
            .mapToObj(ordinal -> "c" + ordinal)
            .toArray(String[]::new);
    Dataset<Row> rows =
        org.apache.spark.sql.classic.Dataset.ofRows(SparkSession.active(), input).toDF(names);
    Column[] keys =
        keyOrdinals.stream().map(ordinal -> functions.col(names[ordinal])).toArray(Column[]::new);
    Column isUnique =
        Arrays.stream(keys)
            .map(Column::isNull)
            .reduce(functions.col("count").equalTo(1), Column::or);
    Column keyText =
        functions
            .array(Arrays.stream(keys).map(key -> key.cast("string")).toArray(Column[]::new))
            .cast("string");
    Column error = functions.raise_error(functions.concat(functions.lit(message + " = "), keyText));
    return rows.withColumn("count", functions.count("*").over(Window.partitionBy(keys)))
        .where(functions.when(isUnique, true).otherwise(error))
        .drop("count")
        .queryExecution()
        .analyzed();
  }
}
