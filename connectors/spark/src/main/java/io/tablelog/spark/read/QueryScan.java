package io.tablelog.spark.read;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.spark.convert.SparkPredicates;
import io.tablelog.spark.session.Interrupts;
import io.tablelog.spark.session.TableVersion;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.spark.sql.connector.expressions.FieldReference;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.streaming.MicroBatchStream;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.internal.connector.PredicateUtils;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The scan of a query. It skips files, row groups and pages, and can be read as a stream. */
public final class QueryScan extends FileScan {
  private final CaseInsensitiveStringMap options;
  private final OptionalInt limit;
  private final Supplier<List<DataFile>> planner;
  private final List<Object> identity;

  /**
   * The files that passed the runtime filter that this thread has just applied. Spark copies a
   * subquery to each branch of a union, so plan nodes with different runtime filters can share one
   * scan. Each node calls {@link #filter} and then {@link #planInputPartitions} on one thread.
   */
  @SuppressWarnings("ThreadLocalUsage") // The value belongs to one scan, and is removed after use.
  private final ThreadLocal<List<DataFile>> filteredFiles = new ThreadLocal<>();

  /**
   * Creates a scan of the files from {@code planner}.
   *
   * @param limit if present, all rows of those files match, and the query needs only this many
   */
  QueryScan(
      TableVersion version,
      StructType readSchema,
      Predicate[] conjuncts,
      OptionalInt limit,
      CaseInsensitiveStringMap options,
      Supplier<List<DataFile>> planner) {
    super(
        version,
        readSchema,
        SparkPredicates.convertConservatively(version.getCommittedSchema(), conjuncts),
        convertFilters(version.getCommittedSchema(), conjuncts));
    this.options = options;
    this.limit = limit;
    this.planner = planner;
    this.identity = List.of(version.getIdentity(), readSchema, List.of(conjuncts), limit, options);
  }

  @Override
  List<DataFile> planFiles() {
    return planner.get();
  }

  @Override
  public Batch toBatch() {
    ReadOptions.validateOptions(options.asCaseSensitiveMap());
    return this;
  }

  @Override
  public InputPartition[] planInputPartitions() {
    List<DataFile> files = Objects.requireNonNullElseGet(filteredFiles.get(), this::getFiles);
    filteredFiles.remove();
    return limit.isPresent()
        ? new InputPartition[] {FileTask.ofFirstRows(files, limit.getAsInt())}
        : planTasks(files);
  }

  private static List<Filter> convertFilters(Schema schema, Predicate[] conjuncts) {
    // Literals would otherwise pass through java.sql.Date, which lacks ten days of 1582.
    SQLConf settings = new SQLConf();
    settings.setConfString(SQLConf.DATETIME_JAVA8API_ENABLED().key(), "true");
    // Spark's conversion silently drops the operands of OR that it cannot convert.
    return Arrays.stream(conjuncts)
        .filter(
            conjunct ->
                SparkPredicates.convertExactly(schema, conjunct).isPresent() && hasV1Form(conjunct))
        .map(
            conjunct ->
                SQLConf.withExistingConf(settings, () -> PredicateUtils.toV1(conjunct).get()))
        .toList();
  }

  private static boolean hasV1Form(Predicate predicate) {
    return PredicateUtils.toV1(predicate).isDefined()
        && Arrays.stream(predicate.children())
            .allMatch(child -> !(child instanceof Predicate operand) || hasV1Form(operand));
  }

  @Override
  public NamedReference[] filterAttributes() {
    Set<String> readNames = Set.of(readSchema().fieldNames());
    TableDefinition definition = getVersion().getDefinition();
    return definition.getPartitioning().listFields().stream()
        .map(field -> definition.getSchema().getField(field.sourceId()).name())
        .distinct()
        .filter(readNames::contains)
        .map(FieldReference::column)
        .toArray(NamedReference[]::new);
  }

  @Override
  public void filter(Predicate[] conjuncts) {
    Schema schema = getVersion().getCommittedSchema();
    var bound = SparkPredicates.convertConservatively(schema, conjuncts).bindToSchema(schema);
    filteredFiles.set(getFiles().stream().filter(bound::mayMatch).toList());
  }

  @Override
  public MicroBatchStream toMicroBatchStream(String checkpointLocation) {
    StreamOptions parsed = StreamOptions.parseForAppends(options);
    return Interrupts.callInterruptibly(
        () -> new TableStream(getVersion(), parsed, new AppendContent(getVersion(), parsed)));
  }

  /** Equal scans let Spark reuse exchanges and subqueries. */
  @Override
  public boolean equals(Object other) {
    return other instanceof QueryScan scan && identity.equals(scan.identity);
  }

  @Override
  public int hashCode() {
    return identity.hashCode();
  }
}
