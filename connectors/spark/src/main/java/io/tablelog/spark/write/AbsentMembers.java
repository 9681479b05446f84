package io.tablelog.spark.write;

import io.tablelog.core.schema.SchemaChange;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.AssignmentUtils;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.plans.logical.Assignment;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** Lets a write by name omit the nullable members of a struct, as Spark lets it omit columns. */
public final class AbsentMembers {
  private AbsentMembers() {}

  /**
   * Returns the resolved plan {@code input} with null for each member of {@code stored} that one of
   * its columns lacks, or {@code input} itself if there is none.
   */
  public static LogicalPlan fillMembers(LogicalPlan input, StructType stored) {
    List<NamedExpression> columns =
        Seqs.stream(input.output()).map(column -> fillColumn(column, stored)).toList();
    return columns.stream().allMatch(Attribute.class::isInstance)
        ? input
        : Expressions.projectColumns(input, columns.stream());
  }

  private static NamedExpression fillColumn(Attribute column, StructType stored) {
    Optional<StructField> field =
        findField(stored, column.name())
            .filter(found -> lacksMember(column.dataType(), found.dataType()));
    if (field.isEmpty()) {
      return column;
    }
    Attribute target = DataTypeUtils.toAttribute(field.get());
    Expression filled =
        AssignmentUtils.alignInsertAssignments(
                Seqs.collect(Stream.of(target)),
                Seqs.collect(Stream.of(new Assignment(target, column))),
                true)
            .head()
            .value();
    return Expressions.createAlias(filled).withName(column.name());
  }

  private static boolean lacksMember(DataType input, DataType stored) {
    if (input instanceof StructType struct && stored instanceof StructType storedStruct) {
      return Arrays.stream(storedStruct.fields())
          .anyMatch(
              member ->
                  findField(struct, member.name())
                      .map(found -> lacksMember(found.dataType(), member.dataType()))
                      .orElse(member.nullable()));
    } else if (input instanceof ArrayType array && stored instanceof ArrayType storedArray) {
      return lacksMember(array.elementType(), storedArray.elementType());
    }
    return input instanceof MapType map
        && stored instanceof MapType storedMap
        && (lacksMember(map.keyType(), storedMap.keyType())
            || lacksMember(map.valueType(), storedMap.valueType()));
  }

  /**
   * Returns the changes that remove the nullable members which {@code input} lacks from {@code
   * stored}. An upsert with that definition keeps their values. It replaces an array or a map
   * whole.
   */
  static SchemaChange[] listRemovals(StructType input, StructType stored) {
    return streamRemovals(List.of(), input, stored).toArray(SchemaChange[]::new);
  }

  private static Stream<SchemaChange> streamRemovals(
      List<String> parentPath, DataType input, DataType stored) {
    if (!(input instanceof StructType struct && stored instanceof StructType storedStruct)
        || Arrays.stream(storedStruct.fieldNames())
            .allMatch(name -> findField(struct, name).isEmpty())) {
      return Stream.empty();
    }
    return Arrays.stream(storedStruct.fields())
        .flatMap(
            member -> {
              List<String> path =
                  Stream.concat(parentPath.stream(), Stream.of(member.name())).toList();
              Optional<StructField> written = findField(struct, member.name());
              if (written.isPresent()) {
                return streamRemovals(path, written.get().dataType(), member.dataType());
              }
              return member.nullable() && !parentPath.isEmpty()
                  ? Stream.of(new SchemaChange.DropColumn(path))
                  : Stream.empty();
            });
  }

  private static Optional<StructField> findField(StructType struct, String name) {
    return Arrays.stream(struct.fields())
        .filter(field -> (Boolean) SQLConf.get().resolver().apply(field.name(), name))
        .findFirst();
  }
}
