package io.tablelog.spark.engine;

import com.google.common.collect.ImmutableMap;
import io.tablelog.planner.engine.Extremum;
import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.types.DataTypes;

/**
 * The reads of a statement's own target that the planner maintains or checks by row.
 *
 * @param copyCount the number of copies of a source row, as a bigint over the columns of the
 *     source, of {@code joins} and of {@code extrema}
 * @param validity a condition on {@code extrema}, without which the statement must run again
 * @param joins by the column that stands for a source row's number of matches
 * @param extrema by the column that stands for the value
 * @param joinedReads joins whose matching target rows must not change
 */
public record TargetDependencies(
    Expression copyCount,
    Expression validity,
    ImmutableMap<Attribute, RowChange> joins,
    ImmutableMap<Attribute, Extremum> extrema,
    List<RowChange> joinedReads) {
  public static final TargetDependencies NONE =
      new TargetDependencies(
          new Literal(1L, DataTypes.LongType),
          Literal.TrueLiteral(),
          ImmutableMap.of(),
          ImmutableMap.of(),
          List.of());

  public boolean hasSourceCondition() {
    return !joins.isEmpty() || !extrema.isEmpty();
  }
}
