package io.tablelog.spark.procedure;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.service.TableNames;
import io.tablelog.jobs.JobResult;
import io.tablelog.spark.option.OptionSet;
import io.tablelog.spark.option.OptionSpec;
import io.tablelog.spark.session.Identifiers;
import io.tablelog.spark.session.Warehouse;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.catalog.procedures.BoundProcedure;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;
import org.apache.spark.sql.connector.catalog.procedures.UnboundProcedure;
import org.apache.spark.sql.connector.read.LocalScan;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** A procedure with fixed parameters, which returns one row. */
record SqlProcedure(
    String name,
    String description,
    ProcedureParameter[] parameters,
    BiFunction<Warehouse, Arguments, Result> body) {
  /** The values of one call, by parameter name. Null arguments are absent. */
  record Arguments(Map<String, String> values) {
    Optional<String> findText(String parameter) {
      return Optional.ofNullable(values.get(parameter));
    }

    <T> Optional<T> findValue(OptionSpec<T> parameter) {
      return OptionSet.of("argument", parameter)
          .parseOptions(Maps.filterKeys(values, parameter::matchesKey))
          .findValue(parameter);
    }

    String getText(String parameter) {
      return findText(parameter)
          .orElseThrow(
              () -> new IllegalArgumentException("Argument " + parameter + " must not be null"));
    }

    Arguments withText(String parameter, String text) {
      Map<String, String> changed = new HashMap<>(values);
      changed.put(parameter, text);
      return new Arguments(changed);
    }

    List<String> getNames(String parameter) {
      return Splitter.on(',')
          .trimResults()
          .omitEmptyStrings()
          .splitToList(findText(parameter).orElse(""));
    }

    /** Returns the arguments as write options, among which those of a batch id. */
    Map<String, String> toOptions() {
      Map<String, String> options = new HashMap<>();
      values.forEach((parameter, value) -> options.put(parameter.replace('_', '-'), value));
      return options;
    }
  }

  record Result(String columns, @Nullable Object... values) implements LocalScan {
    static Result describeJob(JobResult result) {
      return new Result(
          "version BIGINT, duplicate BOOLEAN, added_file_count BIGINT, removed_file_count BIGINT, round_count INT, inserted_row_count BIGINT, updated_row_count BIGINT, deleted_row_count BIGINT",
          result.version(),
          result.duplicate(),
          result.added().fileCount(),
          result.removed().fileCount(),
          result.roundCount(),
          result.rowCounts().map(RowCounts::insertedRowCount).orElse(null),
          result.rowCounts().map(RowCounts::updatedRowCount).orElse(null),
          result.rowCounts().map(RowCounts::deletedRowCount).orElse(null));
    }

    @Override
    public StructType readSchema() {
      return StructType.fromDDL(columns);
    }

    @Override
    public InternalRow[] rows() {
      return new InternalRow[] {new GenericInternalRow(values)};
    }
  }

  static ProcedureParameter requireText(String name) {
    return ProcedureParameter.in(name, DataTypes.StringType).build();
  }

  static ProcedureParameter allowValue(String name, DataType type) {
    return ProcedureParameter.in(name, type).defaultValue("NULL").build();
  }

  /** Returns {@code parameters} followed by those of a batch id. */
  static ProcedureParameter[] addBatchParameters(ProcedureParameter... parameters) {
    ProcedureParameter[] batch = {
      allowValue("writer_id", DataTypes.StringType),
      allowValue("batch_number", DataTypes.LongType),
      allowValue("source_id", DataTypes.StringType)
    };
    return ObjectArrays.concat(parameters, batch, ProcedureParameter.class);
  }

  UnboundProcedure attachWarehouse(
      String catalogName, Warehouse warehouse, Consumer<String> onTableChange) {
    return new Attached(
        name,
        description,
        parameters,
        arguments -> {
          String tableName = arguments.getText("table");
          if (TableNames.isValid(tableName)) {
            tableName =
                Identifiers.toName(
                    Identifiers.resolveUnqualifiedName(
                        SparkSession.active(), catalogName, tableName));
          }
          Result result = body.apply(warehouse, arguments.withText("table", tableName));
          onTableChange.accept(tableName);
          return result;
        });
  }

  private record Attached(
      String name,
      String description,
      ProcedureParameter[] parameters,
      Function<Arguments, Result> body)
      implements UnboundProcedure, BoundProcedure {
    @Override
    public BoundProcedure bind(StructType inputType) {
      return this;
    }

    @Override
    public boolean isDeterministic() {
      return false;
    }

    @Override
    public Iterator<Scan> call(InternalRow input) {
      Map<String, String> values = new HashMap<>();
      for (int index = 0; index < parameters.length; index++) {
        if (!input.isNullAt(index)) {
          values.put(
              parameters[index].name(), input.get(index, parameters[index].dataType()).toString());
        }
      }
      return List.<Scan>of(body.apply(new Arguments(values))).iterator();
    }
  }
}
