package io.tablelog.spark.write;

import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.read.AppendStream;
import io.tablelog.spark.session.StreamingQueries;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.spark.SparkEnv;
import org.apache.spark.deploy.SparkHadoopUtil;
import org.apache.spark.rdd.HadoopRDD;
import org.apache.spark.rdd.NewHadoopRDD;
import org.apache.spark.rdd.ParallelCollectionPartition;
import org.apache.spark.rdd.ParallelCollectionRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.serializer.SerializerInstance;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.analysis.NamedRelation;
import org.apache.spark.sql.catalyst.catalog.HiveTableRelation;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Range;
import org.apache.spark.sql.connector.read.streaming.SparkDataStream;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.jdbc.JDBCRelation;
import org.apache.spark.sql.execution.datasources.v2.StreamingDataSourceV2ScanRelation;
import org.apache.spark.sql.execution.streaming.runtime.FileStreamSource;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.execution.streaming.runtime.StreamingExecutionRelation;
import org.apache.spark.sql.execution.streaming.runtime.StreamingRelation;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/** Describes the leaves of a streaming query's plan for {@link QueryFingerprints}. */
final class SourceDescriptions {
  /** The package of the rate, socket and memory sources, which have no stored input. */
  private static final String GENERATOR_PACKAGE = "org.apache.spark.sql.execution.streaming.";

  private static final String KAFKA_PACKAGE = "org.apache.spark.sql.kafka010.";

  private static final Pattern DATABASE_PARAMETER =
      Pattern.compile(
          "(?i)[;?&(](?:databaseName|database|db|currentSchema|schema|service_name|sid)\\s*=([^;&)]*)");

  private SourceDescriptions() {}

  /** Returns empty for a stream that a new checkpoint does not read again. */
  static Optional<String> describeSource(StreamExecution query, LogicalPlan leaf) {
    if (leaf instanceof StreamingExecutionRelation relation) {
      return relation.source() instanceof FileStreamSource
              || listV1Options(query).stream()
                  .allMatch(options -> repeatsInput(relation.source(), options))
          ? Optional.of(relation.source().toString())
          : Optional.empty();
    }
    if (leaf instanceof StreamingDataSourceV2ScanRelation scan) {
      if (scan.stream() instanceof AppendStream table) {
        return table.describeFixedStart();
      }
      Map<String, String> options = scan.relation().options();
      if ("earliest".equalsIgnoreCase(options.get("startingOffsets"))) {
        return Optional.of(new TreeMap<>(options).toString());
      }
      return repeatsInput(scan.stream(), options)
          ? Optional.of(scan.relation().table().name() + new TreeMap<>(options))
          : Optional.empty();
    }
    return Optional.of(describeStaticInput(leaf));
  }

  /** A source of Spark's first connector API does not expose its own options. */
  private static List<CaseInsensitiveStringMap> listV1Options(StreamExecution query) {
    return StreamingQueries.listNodes(query.analyzedPlan())
        .filter(StreamingRelation.class::isInstance)
        .map(node -> CollectionConverters.asJava(((StreamingRelation) node).dataSource().options()))
        .map(CaseInsensitiveStringMap::new)
        .toList();
  }

  /** Assumes a fixed start for an unknown source, because the opposite could repeat rows. */
  private static boolean repeatsInput(SparkDataStream stream, Map<String, String> options) {
    String className = stream.getClass().getName();
    List<String> startValues =
        options.keySet().stream().filter(key -> key.contains("start")).map(options::get).toList();
    return !className.startsWith(GENERATOR_PACKAGE)
        && !(className.startsWith(KAFKA_PACKAGE) && startValues.isEmpty())
        && startValues.stream().noneMatch("latest"::equalsIgnoreCase);
  }

  static String describeStaticInput(LogicalPlan leaf) {
    if (leaf instanceof NamedRelation table) {
      return table.name();
    } else if (leaf instanceof HiveTableRelation table) {
      return table.tableMeta().qualifiedName();
    } else if (leaf instanceof LogicalRelation relation
        && relation.relation() instanceof HadoopFsRelation files) {
      // The root paths of a pattern are its current matches.
      return files
          .options()
          .get("path")
          .filter(path -> SparkHadoopUtil.get().isGlobPath(new Path(path)))
          .getOrElse(() -> files.location().rootPaths().mkString(","));
    } else if (leaf instanceof LogicalRelation relation
        && relation.relation() instanceof JDBCRelation database) {
      return "jdbc:"
          + describeDatabase(database.jdbcOptions().url())
          + database
              .jdbcOptions()
              .parameters()
              .get("query")
              .getOrElse(database.jdbcOptions()::tableOrQuery);
    } else if (leaf instanceof Range range) {
      return "range" + List.of(range.start(), range.end(), range.step());
    } else if (leaf instanceof LocalRelation values) {
      // The text of an unsafe row consists of its bytes, also for binary and nested values.
      UnsafeProjection projection = UnsafeProjection.create(values.schema());
      return Seqs.stream(values.data())
          .map(row -> projection.apply(row).toString())
          .sorted()
          .collect(joining(";"));
    } else if (leaf instanceof LogicalRDD rows && readsOnlyCollections(rows.rdd())) {
      return "collection" + hashRows(rows.rdd(), rows.schema());
    } else if (leaf instanceof LogicalRDD rows) {
      return leaf.nodeName() + listInputPaths(rows.rdd()).distinct().collect(joining(","));
    } else if (leaf instanceof LogicalRelation relation && relation.catalogTable().isDefined()) {
      return relation.catalogTable().get().qualifiedName();
    }
    return leaf.nodeName();
  }

  /** Omits the hosts and credentials of {@code url}, which can change between two runs. */
  private static String describeDatabase(String url) {
    String address =
        url.replaceFirst("(?s)[;?(].*", "")
            .replaceFirst("//[^/]*", "")
            .replaceFirst(".*@[^:/]*", "");
    return Stream.concat(
            Stream.of(address.replaceFirst(".*:\\d*", "")),
            DATABASE_PARAMETER.matcher(url).results().map(parameter -> parameter.group(1)).sorted())
        .collect(joining(",", "", ":"));
  }

  /** Returns the paths and patterns that the program gave, as to {@code textFile}. */
  private static Stream<String> listInputPaths(RDD<?> rows) {
    if (rows instanceof NewHadoopRDD<?, ?> files) {
      return Stream.ofNullable(files.getConf().get(FileInputFormat.INPUT_DIR));
    } else if (rows instanceof HadoopRDD<?, ?> files) {
      return Stream.ofNullable(files.getJobConf().get(FileInputFormat.INPUT_DIR));
    }
    return Seqs.stream(rows.dependencies()).flatMap(parent -> listInputPaths(parent.rdd()));
  }

  /**
   * Returns a hash of the collections of the driver from which {@code node} derives, without
   * evaluating it.
   */
  static Optional<Long> hashCollection(LogicalPlan node) {
    if (node instanceof LocalRelation values) {
      return Optional.of(hashRows(Seqs.stream(values.data()).iterator(), values.schema()));
    }
    return node instanceof LogicalRDD rows && readsOnlyCollections(rows.rdd())
        ? Optional.of(hashElements(rows.rdd()))
        : Optional.empty();
  }

  private static long hashElements(RDD<?> rows) {
    if (!(rows instanceof ParallelCollectionRDD)) {
      return Seqs.stream(rows.dependencies()).mapToLong(parent -> hashElements(parent.rdd())).sum();
    }
    SerializerInstance serializer = SparkEnv.get().serializer().newInstance();
    return Stream.of(rows.partitions())
        .flatMap(partition -> Seqs.stream(((ParallelCollectionPartition<?>) partition).values()))
        .map(element -> serializer.serialize(element, ClassTag.apply(Object.class)))
        .mapToLong(bytes -> Hashing.murmur3_128().hashBytes(bytes).asLong())
        .sum();
  }

  /** The rows of any other RDD do not identify it, because they change with its stored input. */
  private static boolean readsOnlyCollections(RDD<?> rows) {
    return rows.dependencies().isEmpty()
        ? rows instanceof ParallelCollectionRDD
        : rows.dependencies().forall(parent -> readsOnlyCollections(parent.rdd()));
  }

  /** Runs a job. The hash is independent of the order and partitioning of {@code rows}. */
  private static long hashRows(RDD<InternalRow> rows, StructType schema) {
    return rows.toJavaRDD()
        .mapPartitions(partition -> List.of(hashRows(partition, schema)).iterator())
        .fold(0L, Long::sum);
  }

  private static long hashRows(Iterator<InternalRow> rows, StructType schema) {
    UnsafeProjection projection = UnsafeProjection.create(schema);
    long hashSum = 0;
    while (rows.hasNext()) {
      hashSum += Hashing.murmur3_128().hashBytes(projection.apply(rows.next()).getBytes()).asLong();
    }
    return hashSum;
  }
}
