package io.tablelog.spark.read;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.tablelog.spark.session.Interrupts.callInterruptibly;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Snapshot;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.jobs.feed.FeedColumns;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.option.OptionSpec;
import io.tablelog.spark.session.TableVersion;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.connector.read.streaming.MicroBatchStream;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;
import scala.Option;

/** A table's change feed: a stream, or a range of commits. */
public final class FeedTable implements SupportsRead {
  static final OptionSpec<Boolean> OPTION =
      OptionSpec.ofBoolean("readChangeFeed").withAliases("readChangeData");

  static final OptionSpec<Boolean> PREIMAGES = OptionSpec.ofBoolean("preimages");

  /** The option of a read that has not been replaced with a feed, as happens after ADD JAR. */
  static final OptionSpec<String> DISABLED_OPTION =
      OptionSpec.of(
              OPTION.name(),
              "false, because the change feed needs the connector's jar when the session starts",
              OptionSpec.ofChoice(OPTION.name(), "false").parser())
          .withAliases("readChangeData");

  private final TableVersion version;
  private final @Nullable FeedRange range;
  private final StructType schema;

  /** False for a DataFrame of the feed alone, whose end is fixed when it is defined. */
  private final boolean isPartOfStatement;

  private FeedTable(TableVersion version, @Nullable FeedRange range, boolean isPartOfStatement) {
    checkArgument(
        !version.timeTravel(),
        "The change feed cannot be combined with time travel; use ending-version or ending-timestamp");
    this.version = version;
    this.range = range;
    this.isPartOfStatement = isPartOfStatement;
    schema =
        SparkSchemas.toSparkSchema(listDataColumns(version.getSchema()))
            .add(ChangeFeed.CHANGE_TYPE_COLUMN, DataTypes.StringType, false)
            .add(ChangeFeed.COMMIT_VERSION_COLUMN, DataTypes.LongType, false)
            .add(ChangeFeed.COMMIT_TIMESTAMP_COLUMN, DataTypes.TimestampType, false);
  }

  /** Returns whether the {@code options} of a read select the feed instead of the table's rows. */
  public static boolean isSelected(Map<String, String> options) {
    return options.entrySet().stream()
        .anyMatch(
            entry ->
                OPTION.matchesKey(entry.getKey()) && "true".equalsIgnoreCase(entry.getValue()));
  }

  public static FeedTable createForStream(TableVersion head) {
    return new FeedTable(head, null, /* isPartOfStatement= */ false).checkColumnNames();
  }

  public static FeedTable createForBatch(
      TableVersion head, CaseInsensitiveStringMap options, boolean isPartOfStatement) {
    FeedRange range =
        callInterruptibly(
            () -> FeedRange.resolveOptions(head.table(), options.asCaseSensitiveMap()));
    return new FeedTable(head.withSnapshot(range.end()), range, isPartOfStatement)
        .checkColumnNames();
  }

  @CanIgnoreReturnValue
  private FeedTable checkColumnNames() {
    ChangeFeed.checkColumnNames(version.getSchema().getFields());
    return this;
  }

  /** Omits the columns of {@code schema} that have the name of a column that the feed adds. */
  static List<Field> listDataColumns(Schema schema) {
    return ChangeFeed.listDataColumns(schema).stream()
        .filter(column -> !isAddedColumn(column.name()))
        .toList();
  }

  /** Returns the column of {@code feed} that has the values of the table's column {@code name}. */
  public static Optional<Attribute> findDataColumn(LogicalPlan feed, String name) {
    return isAddedColumn(name) ? Optional.empty() : Expressions.findColumn(feed, name);
  }

  private static boolean isAddedColumn(String name) {
    return ChangeFeed.ADDED_COLUMNS.stream().anyMatch(name::equalsIgnoreCase);
  }

  /** Returns the changes after {@code afterVersion}, with the {@link #listDataColumns}. */
  static LogicalPlan createRelation(TableVersion end, long afterVersion) {
    FeedTable feed =
        new FeedTable(
            new TableVersion(end.table(), end.snapshot(), end.storage(), /* timeTravel= */ false),
            new FeedRange(end.table(), afterVersion, end.snapshot(), /* endsAtHead= */ false),
            /* isPartOfStatement= */ false);
    return DataSourceV2Relation.create(
        feed, Option.empty(), Option.empty(), CaseInsensitiveStringMap.empty(), Option.empty());
  }

  /**
   * Returns the last version of {@code node}, if that is a feed without an end, and so reads the
   * head.
   */
  public static Optional<TableVersion> findHeadVersion(LogicalPlan node) {
    return node instanceof DataSourceV2Relation relation
            && relation.table() instanceof FeedTable feed
            && feed.range != null
            && feed.range.endsAtHead()
        ? Optional.of(feed.version)
        : Optional.empty();
  }

  /** Returns whether {@code node} is a feed that ends where its statement reads the table. */
  public static boolean followsTable(LogicalPlan node) {
    return findHeadVersion(node).isPresent()
        && ((FeedTable) ((DataSourceV2Relation) node).table()).isPartOfStatement;
  }

  /** Extends {@code relation}, which {@link #followsTable}, to {@code end} if that is later. */
  public static LogicalPlan extendRelation(DataSourceV2Relation relation, Snapshot end) {
    FeedTable feed = (FeedTable) relation.table();
    FeedRange commits = requireNonNull(feed.range);
    if (end.getVersion() <= commits.end().getVersion()) {
      return relation;
    }
    checkState(
        end.getDefinition().getSchema().equals(feed.version.getSchema()),
        "The schema of table %s changed after its change feed was defined; define the feed again",
        feed.version.table().getName());
    // The snapshot may come from another catalog.
    Snapshot ownEnd = callInterruptibly(() -> commits.table().getSnapshotAt(end.getVersion()));
    return relation.copy(
        new FeedTable(
            feed.version.withSnapshot(ownEnd),
            new FeedRange(commits.table(), commits.afterVersion(), ownEnd, /* endsAtHead= */ true),
            /* isPartOfStatement= */ true),
        relation.output(),
        relation.catalog(),
        relation.identifier(),
        relation.options(),
        relation.timeTravelSpec());
  }

  @Override
  public String name() {
    return "changes of " + version.table().getName();
  }

  @Override
  public Column[] columns() {
    return Arrays.stream(schema.fields())
        .map(field -> Column.create(field.name(), field.dataType(), field.nullable()))
        .toArray(Column[]::new);
  }

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(range == null ? TableCapability.MICRO_BATCH_READ : TableCapability.BATCH_READ);
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
    return new SupportsPushDownRequiredColumns() {
      private StructType readSchema = schema;

      /** Keeps the order and the nested members of the feed's columns. */
      @Override
      public void pruneColumns(StructType required) {
        Set<String> names = Set.of(required.fieldNames());
        readSchema =
            new StructType(
                Arrays.stream(schema.fields())
                    .filter(field -> names.contains(field.name()))
                    .toArray(StructField[]::new));
      }

      @Override
      public Scan build() {
        return new FeedScan(version, range, readSchema, options);
      }
    };
  }

  private record FeedScan(
      TableVersion version,
      @Nullable FeedRange range,
      StructType readSchema,
      CaseInsensitiveStringMap options)
      implements Scan, Batch {
    @Override
    public String description() {
      return "Tablelog change feed of " + version.table().getName();
    }

    @Override
    public Batch toBatch() {
      return this;
    }

    @Override
    public InputPartition[] planInputPartitions() {
      FeedRange commits = requireNonNull(range);
      return callInterruptibly(
          () ->
              FeedTask.planTasks(
                  ChangeFeed.planSplits(
                      commits.table(), commits.afterVersion(), commits.end().getVersion())));
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
      return new FeedReaderFactory(
          version.getFiles(), version.getSchema(), readSchema, listKeyColumns());
    }

    @Override
    public MicroBatchStream toMicroBatchStream(String checkpointLocation) {
      return callInterruptibly(
          () ->
              new TableStream(
                  version,
                  StreamOptions.parseForFeed(options),
                  new FeedContent(version, listKeyColumns())));
    }

    /** The parser of the range's or the stream's options refuses a value that is no boolean. */
    private List<Field> listKeyColumns() {
      return options.entrySet().stream()
              .anyMatch(
                  entry ->
                      PREIMAGES.matchesKey(entry.getKey())
                          && "false".equalsIgnoreCase(entry.getValue()))
          ? FeedColumns.getKeyColumns(version.table().getName(), version.snapshot().getDefinition())
          : List.of();
    }
  }
}
