package io.tablelog.flink;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.operators.InputFormatOperatorFactory;
import org.apache.flink.streaming.api.transformations.LegacySourceTransformation;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
import org.apache.flink.streaming.api.transformations.ReduceTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.streaming.api.transformations.TwoInputTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.api.transformations.WithBoundedness;
import org.apache.flink.streaming.runtime.partitioner.CustomPartitionerWrapper;
import org.apache.flink.streaming.runtime.partitioner.KeyGroupStreamPartitioner;
import org.apache.flink.streaming.runtime.partitioner.RebalancePartitioner;
import org.apache.flink.streaming.runtime.partitioner.RescalePartitioner;
import org.apache.flink.streaming.runtime.partitioner.ShufflePartitioner;

/** The part of a job's graph that produces the rows of {@code output}. */
record JobInput(Transformation<?> output) {
  Stream<Transformation<?>> streamNodes() {
    return Streams.stream(
        Traverser.<Transformation<?>>forGraph(Transformation::getInputs).breadthFirst(output));
  }

  List<SourceSettings> listTableSources() {
    return streamNodes()
        .flatMap(
            node ->
                node instanceof SourceTransformation<?, ?, ?> transformation
                        && transformation.getSource() instanceof TableSource<?> source
                    ? Stream.of(source.getSettings())
                    : Stream.empty())
        .toList();
  }

  List<Transformation<?>> listUnboundedSources() {
    return streamNodes().filter(JobInput::isUnboundedSource).toList();
  }

  static boolean declaresUnboundedness(Transformation<?> transformation) {
    return transformation instanceof WithBoundedness source
        && source.getBoundedness() != Boundedness.BOUNDED;
  }

  /** Flink declares an input format, such as that of SQL's VALUES, unbounded although it ends. */
  private static boolean isUnboundedSource(Transformation<?> transformation) {
    return declaresUnboundedness(transformation)
        && !(transformation instanceof LegacySourceTransformation<?> legacy
            && legacy.getOperatorFactory() instanceof InputFormatOperatorFactory);
  }

  /** Returns whether a source emits the updates and deletes of a Tablelog table. */
  boolean hasTableChangelog() {
    return listTableSources().stream().anyMatch(SourceSettings::emitsChanges);
  }

  /** Keeps checkpoint barriers from overtaking rows on any explicit exchange. */
  void alignCheckpoints() {
    streamNodes()
        .forEach(
            node -> {
              if (node instanceof PartitionTransformation<?> exchange) {
                exchange.getPartitioner().disableUnalignedCheckpoints();
              }
            });
  }

  /** Returns whether rows that derive from a table's changelog are rebalanced anywhere. */
  boolean rebalancesTableChangelog() {
    return streamNodes()
        .flatMap(JobInput::streamRebalancedInputs)
        .anyMatch(input -> new JobInput(input).hasTableChangelog());
  }

  /** Returns whether a keyed operator receives rows that derive from a table's changelog. */
  boolean hasKeyedOperatorOnTableChangelog() {
    return streamNodes()
        .filter(JobInput::isKeyedOperator)
        .anyMatch(node -> new JobInput(node).hasTableChangelog());
  }

  private static boolean isKeyedOperator(Transformation<?> node) {
    return node instanceof ReduceTransformation
        || (node instanceof OneInputTransformation<?, ?> one && one.getStateKeySelector() != null)
        || (node instanceof TwoInputTransformation<?, ?, ?> two
            && two.getStateKeySelector1() != null);
  }

  /** Returns whether any rows are rebalanced after their last exchange by key. */
  boolean rebalancesOutput() {
    return Streams.stream(
            Traverser.<Transformation<?>>forGraph(
                    node -> isKeyedExchange(node) ? List.of() : node.getInputs())
                .breadthFirst(output))
        .flatMap(JobInput::streamRebalancedInputs)
        .findAny()
        .isPresent();
  }

  private static boolean isKeyedExchange(Transformation<?> node) {
    return node instanceof PartitionTransformation<?> exchange
        && (exchange.getPartitioner() instanceof KeyGroupStreamPartitioner
            || exchange.getPartitioner() instanceof CustomPartitionerWrapper);
  }

  /** Without an explicit exchange, Flink rebalances each input that has another parallelism. */
  private static Stream<Transformation<?>> streamRebalancedInputs(Transformation<?> node) {
    if (node instanceof PartitionTransformation<?> exchange) {
      var partitioner = exchange.getPartitioner();
      return partitioner instanceof RebalancePartitioner
              || partitioner instanceof RescalePartitioner
              || partitioner instanceof ShufflePartitioner
          ? node.getInputs().stream()
          : Stream.empty();
    }
    return node instanceof PhysicalTransformation && node.getParallelism() != 1
        ? streamUnionBranches(node)
            .filter(input -> !(input instanceof PartitionTransformation))
            .filter(input -> input.getParallelism() != node.getParallelism())
        : Stream.empty();
  }

  private static Stream<Transformation<?>> streamUnionBranches(Transformation<?> node) {
    return node.getInputs().stream()
        .flatMap(
            input ->
                input instanceof UnionTransformation
                    ? streamUnionBranches(input)
                    : Stream.of(input));
  }
}
