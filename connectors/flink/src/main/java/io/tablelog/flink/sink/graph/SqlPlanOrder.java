package io.tablelog.flink.sink.graph;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.operators.ChainingStrategy;
import org.apache.flink.streaming.api.operators.InputFormatOperatorFactory;
import org.apache.flink.streaming.api.transformations.KeyedMultipleInputTransformation;
import org.apache.flink.streaming.api.transformations.LegacySourceTransformation;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformationWrapper;
import org.apache.flink.streaming.api.transformations.TwoInputTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.runtime.partitioner.ForwardPartitioner;
import org.apache.flink.streaming.runtime.partitioner.GlobalPartitioner;

/**
 * Finds where a SQL plan loses the order of a key's changes. Flink's planner orders the output of
 * its keyed operators, but not the rows that an exchange separates after the last of those.
 *
 * @param jobParallelism {@code PARALLELISM_DEFAULT} if it is unknown
 * @param chainsOperators whether an operator with a maximum parallelism of 1 can head a chain
 * @param isRescaled whether the scheduler has since given all vertices one parallelism above 1,
 *     except those that allow only one subtask
 */
record SqlPlanOrder(int jobParallelism, boolean chainsOperators, boolean isRescaled) {
  /** Returns whether a subtask of {@code output} can get changes that took different paths. */
  boolean mergesSeparatedChanges(Transformation<?> output) {
    return streamForwardingNodes(output)
        .flatMap(this::streamRedistributedInputs)
        .flatMap(SqlPlanOrder::streamForwardingNodes)
        .flatMap(this::streamSeparatedInputs)
        .anyMatch(input -> !emitsOnlyConstants(input));
  }

  /** Returns {@code output} and its inputs, up to the operators that compute the changes. */
  private static Stream<Transformation<?>> streamForwardingNodes(Transformation<?> output) {
    return Streams.stream(
            Traverser.<Transformation<?>>forGraph(
                    node -> startsChangelog(node) ? List.of() : node.getInputs())
                .breadthFirst(output))
        .filter(node -> !startsChangelog(node));
  }

  /** The materializer only forwards changes, and a broadcast has side input. */
  private static boolean startsChangelog(Transformation<?> node) {
    return (isKeyedByPlanner(node) && !node.getName().startsWith("SinkMaterializer"))
        || (node instanceof PartitionTransformation<?> exchange
            && exchange.getPartitioner().isBroadcast());
  }

  private static boolean isKeyedByPlanner(Transformation<?> node) {
    Stream<?> selectors = Stream.empty();
    if (node instanceof OneInputTransformation<?, ?> one) {
      selectors = Stream.ofNullable(one.getStateKeySelector());
    } else if (node instanceof TwoInputTransformation<?, ?, ?> two) {
      selectors = Stream.ofNullable(two.getStateKeySelector1());
    } else if (node instanceof KeyedMultipleInputTransformation<?> multiple) {
      selectors = multiple.getStateKeySelectors().stream();
    }
    return selectors.anyMatch(
        selector ->
            selector != null
                && selector.getClass().getName().startsWith("org.apache.flink.table."));
  }

  /** The rows of {@code VALUES} have no order, unlike the updates of an aggregation over them. */
  private static boolean emitsOnlyConstants(Transformation<?> output) {
    return new JobInput(output)
        .streamNodes()
        .allMatch(node -> node.getInputs().isEmpty() ? isValues(node) : !isKeyedByPlanner(node));
  }

  private static boolean isValues(Transformation<?> node) {
    return node instanceof LegacySourceTransformation<?> legacy
        && legacy.getOperatorFactory() instanceof InputFormatOperatorFactory<?> factory
        && factory.getInputFormat().getClass().getSimpleName().equals("ValuesInputFormat");
  }

  /** Returns the inputs whose subtasks may each send a key's changes to several receivers. */
  private Stream<Transformation<?>> streamSeparatedInputs(Transformation<?> node) {
    boolean hasOneReceiver =
        node instanceof PartitionTransformation<?> exchange
            ? exchange.getPartitioner() instanceof GlobalPartitioner
            : isRescaled ? isNonParallel(node) : resolveParallelism(node) == 1;
    return hasOneReceiver ? Stream.empty() : streamRedistributedInputs(node);
  }

  /** Returns the inputs that {@code node} reads through any other exchange than a forward one. */
  private Stream<Transformation<?>> streamRedistributedInputs(Transformation<?> node) {
    if (node instanceof PartitionTransformation<?> exchange) {
      return exchange.getPartitioner() instanceof ForwardPartitioner
          ? Stream.empty()
          : node.getInputs().stream();
    }
    // Without an explicit exchange, Flink rebalances each input that has another parallelism.
    return node instanceof PhysicalTransformation
        ? streamUnionBranches(node)
            .filter(input -> !(input instanceof PartitionTransformation))
            .filter(
                input ->
                    resolveParallelism(input) != resolveParallelism(node)
                        || (isRescaled && isNonParallel(input) != isNonParallel(node)))
        : Stream.empty();
  }

  /** Flink's planner gives the operators after a hash exchange {@code PARALLELISM_DEFAULT}. */
  private int resolveParallelism(Transformation<?> node) {
    return node.getParallelism() == ExecutionConfig.PARALLELISM_DEFAULT
        ? jobParallelism
        : node.getParallelism();
  }

  /** Returns whether rescaling leaves {@code node} one subtask, as the head of its chain has. */
  private boolean isNonParallel(Transformation<?> node) {
    if (node.getMaxParallelism() == 1) {
      return true;
    }
    if (!(chainsOperators
        && node instanceof OneInputTransformation<?, ?> one
        && one.getSlotSharingGroup().isEmpty()
        && one.getOperatorFactory().getChainingStrategy() == ChainingStrategy.ALWAYS)) {
      return false;
    }
    Transformation<?> input = node.getInputs().get(0);
    return input instanceof PhysicalTransformation
        && resolveParallelism(input) == resolveParallelism(node)
        && isNonParallel(input);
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
