package io.tablelog.flink.sink.graph;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.tablelog.flink.source.SourceSettings;
import io.tablelog.flink.source.TableSource;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.operators.InputFormatOperatorFactory;
import org.apache.flink.streaming.api.transformations.LegacySourceTransformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.streaming.api.transformations.WithBoundedness;

/** The part of a job's graph that produces the rows of {@code output}. */
public record JobInput(Transformation<?> output) {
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
}
