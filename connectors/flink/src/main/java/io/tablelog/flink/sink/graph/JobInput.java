package io.tablelog.flink.sink.graph;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.tablelog.flink.source.SourceSettings;
import io.tablelog.flink.source.TableSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.operators.ChainingStrategy;
import org.apache.flink.streaming.api.operators.InputFormatOperatorFactory;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.transformations.KeyedBroadcastStateTransformation;
import org.apache.flink.streaming.api.transformations.KeyedMultipleInputTransformation;
import org.apache.flink.streaming.api.transformations.LegacySourceTransformation;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
import org.apache.flink.streaming.api.transformations.ReduceTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformationWrapper;
import org.apache.flink.streaming.api.transformations.TwoInputTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.api.transformations.WithBoundedness;
import org.apache.flink.streaming.runtime.operators.windowing.WindowOperator;
import org.apache.flink.streaming.runtime.partitioner.CustomPartitionerWrapper;
import org.apache.flink.streaming.runtime.partitioner.ForwardPartitioner;
import org.apache.flink.streaming.runtime.partitioner.KeyGroupStreamPartitioner;
import org.apache.flink.streaming.runtime.partitioner.RebalancePartitioner;
import org.apache.flink.streaming.runtime.partitioner.RescalePartitioner;
import org.apache.flink.streaming.runtime.partitioner.ShufflePartitioner;

/** The part of a job's graph that produces the rows of {@code output}. */
public record JobInput(Transformation<?> output) {
  /**
   * What determines the number of each operator's subtasks.
   *
   * @param jobParallelism {@code PARALLELISM_DEFAULT} if it is unknown
   * @param chainsOperators whether an operator with a maximum parallelism of 1 can head a chain
   * @param isRescaled whether the scheduler has since given all vertices one parallelism above 1,
   *     except those that allow only one subtask
   */
  record Scaling(int jobParallelism, boolean chainsOperators, boolean isRescaled) {
    /** Flink's planner gives the operators after a hash exchange {@code PARALLELISM_DEFAULT}. */
    int resolveParallelism(Transformation<?> node) {
      return node.getParallelism() == ExecutionConfig.PARALLELISM_DEFAULT
          ? jobParallelism
          : node.getParallelism();
    }
  }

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
  public boolean hasTableChangelog() {
    return listTableSources().stream().anyMatch(SourceSettings::emitsChanges);
  }

  /** Keeps checkpoint barriers from overtaking rows on any explicit exchange. */
  public void alignCheckpoints() {
    streamNodes()
        .forEach(
            node -> {
              if (node instanceof PartitionTransformation<?> exchange) {
                exchange.getPartitioner().disableUnalignedCheckpoints();
              }
            });
  }

  /** Returns whether rows that derive from a table's changelog are rebalanced anywhere. */
  boolean rebalancesTableChangelog(Scaling scaling) {
    return streamNodes()
        .flatMap(node -> streamRebalancedInputs(node, scaling))
        .anyMatch(input -> new JobInput(input).hasTableChangelog());
  }

  /** Returns whether a keyed operator receives rows that derive from a table's changelog. */
  boolean hasKeyedOperatorOnTableChangelog() {
    return streamNodes()
        .filter(JobInput::isKeyedOperator)
        // Flink does not sort a broadcast input.
        .map(
            node ->
                node instanceof KeyedBroadcastStateTransformation<?, ?, ?, ?> broadcast
                    ? broadcast.getRegularInput()
                    : node)
        .anyMatch(node -> new JobInput(node).hasTableChangelog());
  }

  /** Returns whether one subtask can get rows of one key that a rebalance has separated. */
  boolean mergesRebalancedRows(Scaling scaling) {
    return streamNodesAfterAggregations()
        .flatMap(node -> streamRedistributedInputs(node, scaling))
        .flatMap(input -> new JobInput(input).streamNodesAfterAggregations())
        .flatMap(node -> streamRebalancedInputs(node, scaling))
        .anyMatch(input -> !new JobInput(input).emitsOnlySqlValues());
  }

  /** The rows of SQL's VALUES have no order, unlike the updates of an aggregation over them. */
  private boolean emitsOnlySqlValues() {
    return streamNodes()
        .allMatch(
            node -> node.getInputs().isEmpty() ? isSqlValuesSource(node) : !isKeyedOperator(node));
  }

  private static boolean isSqlValuesSource(Transformation<?> node) {
    return node instanceof LegacySourceTransformation<?> legacy
        && legacy.getOperatorFactory() instanceof InputFormatOperatorFactory<?> factory
        && factory.getInputFormat().getClass().getSimpleName().equals("ValuesInputFormat");
  }

  /** Returns whether a keyed operator may only pass its rows on. */
  boolean hasKeyedOperatorAfterAggregations() {
    return streamNodesAfterAggregations().anyMatch(JobInput::isKeyedOperator);
  }

  /** An aggregation emits the results of a key in their order, whatever that of its input. */
  private Stream<Transformation<?>> streamNodesAfterAggregations() {
    return Streams.stream(
            Traverser.<Transformation<?>>forGraph(
                    node -> endsChangelog(node) ? List.of() : node.getInputs())
                .breadthFirst(output))
        .filter(node -> !endsChangelog(node));
  }

  /** A broadcast gives every subtask all rows, so it has side input and not the changes. */
  private static boolean endsChangelog(Transformation<?> node) {
    return isAggregation(node)
        || (node instanceof PartitionTransformation<?> exchange
            && exchange.getPartitioner().isBroadcast());
  }

  /** Includes the keyed operators of Flink's planner. */
  private static boolean isAggregation(Transformation<?> node) {
    if (node.getName().startsWith("SinkMaterializer")) {
      // Its result depends on the order of the changes of a key.
      return false;
    }
    return node instanceof ReduceTransformation
        || hasOperator(node, WindowOperator.class)
        // Flink 1.20 has no such factory.
        || (node instanceof OneInputTransformation<?, ?> one
            && one.getOperatorFactory()
                .getClass()
                .getSimpleName()
                .endsWith("WindowOperatorFactory"))
        || findKeySelector(node)
            .filter(selector -> selector.getClass().getName().startsWith("org.apache.flink.table."))
            .isPresent();
  }

  static boolean hasOperator(Transformation<?> node, Class<?> operatorClass) {
    return node instanceof OneInputTransformation<?, ?> transformation
        && transformation.getOperatorFactory() instanceof SimpleOperatorFactory<?> factory
        && operatorClass.isInstance(factory.getOperator());
  }

  private static boolean isKeyedOperator(Transformation<?> node) {
    return node instanceof ReduceTransformation || findKeySelector(node).isPresent();
  }

  private static Optional<Object> findKeySelector(Transformation<?> node) {
    if (node instanceof OneInputTransformation<?, ?> one) {
      return Optional.ofNullable(one.getStateKeySelector());
    } else if (node instanceof KeyedBroadcastStateTransformation<?, ?, ?, ?> broadcast) {
      return Optional.of(broadcast.getKeySelector());
    } else if (node instanceof KeyedMultipleInputTransformation<?> multiple) {
      return multiple.getStateKeySelectors().stream()
          .filter(Objects::nonNull)
          .map(Object.class::cast)
          .findFirst();
    }
    return node instanceof TwoInputTransformation<?, ?, ?> two
        ? Optional.ofNullable(two.getStateKeySelector1())
        : Optional.empty();
  }

  /** Returns whether any rows are rebalanced after their last exchange by key. */
  boolean rebalancesOutput(Scaling scaling) {
    return streamNodesAfterKeyedExchanges()
        .flatMap(node -> streamRebalancedInputs(node, scaling))
        .findAny()
        .isPresent();
  }

  /** Returns whether each exchange, from the last one by key on, has one sending subtask. */
  boolean hasOneSenderPerExchange(Scaling scaling) {
    return streamNodesAfterKeyedExchanges()
        .flatMap(node -> streamRedistributedInputs(node, scaling))
        .allMatch(input -> scaling.resolveParallelism(input) == 1);
  }

  /** Returns whether a chain may end at a forward edge, which rescaling turns into a rebalance. */
  boolean mayHaveUnchainedEdge() {
    return streamNodesAfterKeyedExchanges().anyMatch(JobInput::mayBreakChain);
  }

  private static boolean mayBreakChain(Transformation<?> node) {
    if (node instanceof SourceTransformation<?, ?, ?> source) {
      return source.getChainingStrategy() == ChainingStrategy.NEVER;
    }
    return node.getInputs().size() > 1
        || node.getSlotSharingGroup().isPresent()
        || (node instanceof OneInputTransformation<?, ?> one
            && one.getOperatorFactory().getChainingStrategy() != ChainingStrategy.ALWAYS);
  }

  private Stream<Transformation<?>> streamNodesAfterKeyedExchanges() {
    return Streams.stream(
        Traverser.<Transformation<?>>forGraph(
                node -> isKeyedExchange(node) ? List.of() : node.getInputs())
            .breadthFirst(output));
  }

  /**
   * Returns whether an exchange by a key, which need not be the table's, may separate changes. In
   * batch mode an aggregation emits only final results.
   */
  boolean hasKeyedExchange(boolean isBatchMode) {
    return (isBatchMode ? streamNodesAfterAggregations() : streamNodes())
        .anyMatch(JobInput::isKeyedExchange);
  }

  private static boolean isKeyedExchange(Transformation<?> node) {
    return node instanceof PartitionTransformation<?> exchange
        && (exchange.getPartitioner() instanceof KeyGroupStreamPartitioner
            || exchange.getPartitioner() instanceof CustomPartitionerWrapper);
  }

  /** Without an explicit exchange, Flink rebalances each input that has another parallelism. */
  private static Stream<Transformation<?>> streamRebalancedInputs(
      Transformation<?> node, Scaling scaling) {
    if (node instanceof PartitionTransformation<?> exchange) {
      var partitioner = exchange.getPartitioner();
      return partitioner instanceof RebalancePartitioner
              || partitioner instanceof RescalePartitioner
              || partitioner instanceof ShufflePartitioner
          ? node.getInputs().stream()
          : Stream.empty();
    }
    boolean hasOneSubtask =
        scaling.isRescaled() ? isNonParallel(node, scaling) : scaling.resolveParallelism(node) == 1;
    return hasOneSubtask ? Stream.empty() : streamRedistributedInputs(node, scaling);
  }

  /** Returns the inputs that {@code node} reads through any other exchange than a forward one. */
  private static Stream<Transformation<?>> streamRedistributedInputs(
      Transformation<?> node, Scaling scaling) {
    if (node instanceof PartitionTransformation<?> exchange) {
      return exchange.getPartitioner() instanceof ForwardPartitioner
          ? Stream.empty()
          : node.getInputs().stream();
    }
    return node instanceof PhysicalTransformation
        ? streamUnionBranches(node)
            .filter(input -> !(input instanceof PartitionTransformation))
            .filter(
                input ->
                    scaling.resolveParallelism(input) != scaling.resolveParallelism(node)
                        || (scaling.isRescaled()
                            && isNonParallel(input, scaling) != isNonParallel(node, scaling)))
        : Stream.empty();
  }

  /** Returns whether rescaling leaves {@code node} one subtask, as the head of its chain has. */
  private static boolean isNonParallel(Transformation<?> node, Scaling scaling) {
    if (node.getMaxParallelism() == 1) {
      return true;
    }
    if (!(node instanceof OneInputTransformation<?, ?>)
        || mayBreakChain(node)
        || !scaling.chainsOperators()) {
      return false;
    }
    Transformation<?> input = node.getInputs().get(0);
    return input instanceof PhysicalTransformation
        && scaling.resolveParallelism(input) == scaling.resolveParallelism(node)
        && isNonParallel(input, scaling);
  }

  /** Flink SQL wraps a source that has its own parallelism in a node with the job's. */
  private static Stream<Transformation<?>> streamUnionBranches(Transformation<?> node) {
    return node.getInputs().stream()
        .flatMap(
            input ->
                input instanceof UnionTransformation || input instanceof SourceTransformationWrapper
                    ? streamUnionBranches(input)
                    : Stream.of(input));
  }
}
