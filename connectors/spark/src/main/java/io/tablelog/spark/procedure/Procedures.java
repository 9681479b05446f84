package io.tablelog.spark.procedure;

import static io.tablelog.spark.procedure.SqlProcedure.addBatchParameters;
import static io.tablelog.spark.procedure.SqlProcedure.allowValue;
import static io.tablelog.spark.procedure.SqlProcedure.requireText;

import com.google.common.base.Suppliers;
import com.google.common.collect.ObjectArrays;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.service.TableNames;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionResult;
import io.tablelog.jobs.compaction.Compactor;
import io.tablelog.jobs.compaction.Compactors;
import io.tablelog.jobs.importing.ImportJob;
import io.tablelog.jobs.importing.ImportMode;
import io.tablelog.jobs.importing.SourceInspector;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.option.OptionSpec;
import io.tablelog.spark.procedure.SqlProcedure.Arguments;
import io.tablelog.spark.procedure.SqlProcedure.Result;
import io.tablelog.spark.read.ReadVersions;
import io.tablelog.spark.session.StreamingQueries;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.Warehouse;
import io.tablelog.spark.statement.StatementRunner;
import io.tablelog.spark.write.BatchIds;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;
import org.apache.spark.sql.connector.catalog.procedures.UnboundProcedure;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.unsafe.types.UTF8String;

/** The procedures of a catalog. They supply Spark's execution to the engine-independent jobs. */
public final class Procedures {
  private static final List<SqlProcedure> OWN_PROCEDURES =
      List.of(
          new SqlProcedure(
              "merge",
              "Upserts a view or table by key, and redoes only what concurrent commits change.",
              ObjectArrays.concat(
                  addBatchParameters(
                      requireText("table"),
                      requireText("source"),
                      requireText("key"),
                      allowValue("reservation", DataTypes.StringType),
                      allowValue("max_rounds", DataTypes.IntegerType)),
                  allowValue("read_version", DataTypes.StringType)),
              Procedures::mergeRows),
          new SqlProcedure(
              "set_partitioning",
              "Changes the partitioning of new files, and rewrites none.",
              new ProcedureParameter[] {requireText("table"), requireText("partition_by")},
              Procedures::setPartitioning),
          new SqlProcedure(
              "undrop",
              "Brings back a dropped table within its retention period.",
              new ProcedureParameter[] {requireText("table")},
              Procedures::undropTable),
          new SqlProcedure(
              "current_version",
              "Returns the version of the table's head.",
              new ProcedureParameter[] {requireText("table")},
              Procedures::readCurrentVersion),
          new SqlProcedure(
              "version_token",
              "Returns the version of the table's head, and a read-version that also identifies the table.",
              new ProcedureParameter[] {requireText("table")},
              Procedures::readVersionToken),
          new SqlProcedure(
              "compact",
              "Rewrites small files into large ones.",
              new ProcedureParameter[] {
                requireText("table"),
                allowValue("condition", DataTypes.StringType),
                allowValue("sort_by", DataTypes.StringType),
                allowValue("target_size", DataTypes.StringType),
                allowValue("rewrite_all", DataTypes.BooleanType)
              },
              Procedures::compactFiles),
          new SqlProcedure(
              "import",
              "Adds existing Parquet files in place, and creates the table if necessary.",
              ObjectArrays.concat(
                  addBatchParameters(requireText("table"), requireText("location")),
                  new ProcedureParameter[] {
                    allowValue("rewrite", DataTypes.BooleanType),
                    allowValue("in_place", DataTypes.BooleanType)
                  },
                  ProcedureParameter.class),
              Procedures::importFiles));

  private static final List<SqlProcedure> PROCEDURES =
      Stream.concat(OWN_PROCEDURES.stream(), RecoveryProcedures.PROCEDURES.stream()).toList();

  private Procedures() {}

  public static List<String> listNames() {
    return PROCEDURES.stream().map(SqlProcedure::name).toList();
  }

  /** Returns a procedure that passes its table's name to {@code onTableChange} after each call. */
  public static UnboundProcedure loadProcedure(
      String name, String catalogName, Warehouse warehouse, Consumer<String> onTableChange) {
    return PROCEDURES.stream()
        .filter(procedure -> procedure.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "Unknown procedure " + name + "; expected one of " + listNames()))
        .attachWarehouse(catalogName, warehouse, onTableChange);
  }

  private static Result mergeRows(Warehouse warehouse, Arguments arguments) {
    RedoPolicy policy =
        new RedoPolicy(
            arguments
                .findValue(OptionSpec.ofDuration("reservation"))
                .orElse(RedoPolicy.DEFAULT.reservation()),
            arguments
                .findText("max_rounds")
                .map(Integer::parseInt)
                .orElse(RedoPolicy.DEFAULT.maxRoundCount()));
    TableVersion head = warehouse.loadHead(arguments.getText("table"));
    String source = arguments.getText("source");
    Supplier<LogicalPlan> command =
        Suppliers.memoize(() -> Upserts.createCommand(head, source, arguments.getNames("key")));
    return Result.describeJob(
        StreamingQueries.callWithInput(
            source,
            () -> {
              // The replay checks of foreachBatch see only the inputs that have been planned.
              if (StreamingQueries.findCurrentQuery().isPresent()
                  && !BatchIds.isCommitted(head.table(), arguments.toOptions())) {
                var unused = command.get();
              }
              return StatementRunner.runCommand(
                  head, "merge", command, policy, arguments.toOptions());
            }));
  }

  private static Result setPartitioning(Warehouse warehouse, Arguments arguments) {
    SchemaChange change = SchemaChange.setPartitioning(arguments.getText("partition_by"));
    return new Result(
        "version BIGINT",
        warehouse.loadHead(arguments.getText("table")).table().alterTable(change).version());
  }

  private static Result undropTable(Warehouse warehouse, Arguments arguments) {
    String name = TableNames.normalizeName(arguments.getText("table"));
    return new Result("version BIGINT", warehouse.getCatalog().undropTable(name).version());
  }

  private static Result readCurrentVersion(Warehouse warehouse, Arguments arguments) {
    TableVersion head = warehouse.loadHead(arguments.getText("table"));
    ReadVersions.recordIssuedVersion(head);
    return new Result("version BIGINT", head.snapshot().getVersion());
  }

  private static Result readVersionToken(Warehouse warehouse, Arguments arguments) {
    TableVersion head = warehouse.loadHead(arguments.getText("table"));
    return new Result(
        "version BIGINT, token STRING",
        head.snapshot().getVersion(),
        UTF8String.fromString(ReadVersions.formatToken(head)));
  }

  private static Result compactFiles(Warehouse warehouse, Arguments arguments) {
    TableVersion head = warehouse.loadHead(arguments.getText("table"));
    CompactionOptions options =
        CompactionOptions.DEFAULT
            .withFilter(parseFileFilter(head, arguments.findText("condition").orElse("true")))
            .withSortColumns(arguments.getNames("sort_by"))
            .withRewriteAll(
                arguments.findText("rewrite_all").map(Boolean::parseBoolean).orElse(false));
    CompactionResult result =
        Compactors.createCompactor(
                head.table(),
                warehouse.getStorage().getStores(),
                arguments
                    .findValue(OptionSpec.ofByteCount("target_size"))
                    .map(options::withTargetByteCount)
                    .orElse(options),
                new ExecutorGroupCopier(head),
                ProgressListener.NONE)
            .runPass(Compactor.DEFAULT_BUSY_TIMEOUT);
    return new Result(
        "version BIGINT, added_file_count BIGINT, removed_file_count BIGINT, deferred_partition_count INT",
        result.version(),
        result.added().fileCount(),
        result.removed().fileCount(),
        result.deferredPartitionCount());
  }

  private static Predicate parseFileFilter(TableVersion head, String condition) {
    return RowCondition.parseText(head.getSchema(), condition)
        .convertExactly(head.getSchema())
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "Argument condition=\"%s\" cannot select files; compare columns with literals"
                        .formatted(condition)));
  }

  private static Result importFiles(Warehouse warehouse, Arguments arguments) {
    ReadVersions.checkNoDeclaredRead("import");
    String tableName = arguments.getText("table");
    String location = arguments.getText("location");
    FileStores stores = warehouse.getStorage().getStores();
    SourceInspector inspector = new ExecutorInspector(warehouse.getStorage());
    ImportMode mode =
        ImportMode.fromFlags(
            arguments.findText("rewrite").map(Boolean::parseBoolean).orElse(false),
            arguments.findText("in_place").map(Boolean::parseBoolean).orElse(false));
    Job job;
    try {
      job =
          ImportJob.createJob(
              warehouse.loadHead(tableName).table(), stores, location, inspector, mode);
    } catch (TableNotFoundException e) {
      job =
          ImportJob.createTableAndJob(
              warehouse.getCatalog(), tableName, stores, location, inspector, mode);
    }
    return Result.describeJob(BatchIds.commitJob(job, arguments.toOptions()));
  }
}
