package io.tablelog.spark.extension;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.spark.convert.Seqs;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.CreateNamedStruct;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.IsNull;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.Assignment;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import scala.Option;

/**
 * With schema evolution, UPDATE SET * assigns only what the source has. That applies to the members
 * of a struct as it does to columns.
 */
final class StructAssignments {
  private StructAssignments() {}

  /** Returns an assignment whose value also has the target's members that the source lacks. */
  static Assignment keepAbsentMembers(Assignment assignment) {
    return new Assignment(assignment.key(), mergeMembers(assignment.key(), assignment.value()));
  }

  private static Expression mergeMembers(Expression target, Expression source) {
    if (!(target.dataType() instanceof StructType && source.dataType() instanceof StructType)) {
      return source;
    }
    Map<String, Expression> sourceMembers = listMembers(source);
    Map<String, Expression> members = new LinkedHashMap<>(sourceMembers);
    listMembers(target)
        .forEach(
            (name, targetMember) ->
                members.merge(
                    sourceMembers.keySet().stream()
                        .filter(
                            candidate -> (Boolean) SQLConf.get().resolver().apply(candidate, name))
                        .findFirst()
                        .orElse(name),
                    targetMember,
                    (sourceMember, unused) -> mergeMembers(targetMember, sourceMember)));
    if (members.equals(sourceMembers)) {
      return source;
    }
    Expression merged =
        new CreateNamedStruct(
            Seqs.collect(
                members.entrySet().stream()
                    .flatMap(
                        member ->
                            Stream.of(
                                Literal.create(member.getKey(), DataTypes.StringType),
                                member.getValue()))));
    return new If(
        new And(new IsNull(source), new IsNull(target)),
        new Literal(null, merged.dataType()),
        merged);
  }

  private static Map<String, Expression> listMembers(Expression struct) {
    String[] names = ((StructType) struct.dataType()).fieldNames();
    Map<String, Expression> members = new LinkedHashMap<>();
    for (int index = 0; index < names.length; index++) {
      Expression member = new GetStructField(struct, index, Option.apply(names[index]));
      checkArgument(
          members.put(names[index], member) == null,
          "The struct %s has several members with the name %s",
          struct,
          names[index]);
    }
    return members;
  }
}
