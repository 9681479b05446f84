package io.tablelog.flink;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.transformations.AbstractMultipleInputTransformation;
import org.apache.flink.streaming.api.transformations.BroadcastStateTransformation;
import org.apache.flink.streaming.api.transformations.KeyedBroadcastStateTransformation;
import org.apache.flink.streaming.api.transformations.LegacySourceTransformation;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.ReduceTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.streaming.api.transformations.TwoInputTransformation;
import org.apache.flink.streaming.api.transformations.WithBoundedness;
import org.jspecify.annotations.Nullable;

/** Recognizes two submissions of one job by the serialized sources and operators before a sink. */
final class JobFingerprints {
  /** Kafka's source has a random client id unless it has a consumer group. */
  private static final Pattern RANDOM_CLIENT_ID = Pattern.compile("KafkaSource--?\\d+");

  /** A source with an object of these classes reads only what arrives after its start. */
  private static final Pattern LIVE_INPUT_CLASS =
      Pattern.compile(
          "org\\.apache\\.flink\\..*\\.(LatestOffsetsInitializer|SocketTextStreamFunction)");

  private JobFingerprints() {}

  /**
   * {@code writer} is the sink's writer operator in the job of {@code stream}. Returns nothing if a
   * source cannot repeat its input.
   */
  static Optional<String> computeFingerprint(DataStream<?> stream, Transformation<?> writer) {
    var hasher = new HashingOutputStream(Hashing.murmur3_128(), OutputStream.nullOutputStream());
    try (StableObjectOutput output = new StableObjectOutput(hasher)) {
      output.writeObject(writer.getUid());
      output.writeObject(
          new TreeMap<>(stream.getExecutionConfig().getGlobalJobParameters().toMap()));
      for (Transformation<?> node : writer.getInputs().get(0).getTransitivePredecessors()) {
        // Whether the SQL sink adds an exchange depends on the parallelism.
        if (!(node instanceof PartitionTransformation)) {
          output.writeObject(getLogic(node));
        }
        // A bounded Kafka source has the same class for the offsets at which it ends.
        if (output.hasLiveInputClass
            && node instanceof WithBoundedness source
            && source.getBoundedness() != Boundedness.BOUNDED) {
          return Optional.empty();
        }
        output.hasLiveInputClass = false;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot serialize an operator before the Tablelog sink", e);
    }
    return Optional.of(hasher.hash().toString());
  }

  private static Object getLogic(Transformation<?> node) {
    if (node instanceof SourceTransformation<?, ?, ?> source) {
      return source.getSource();
    } else if (node instanceof LegacySourceTransformation<?> source) {
      return source.getOperatorFactory();
    } else if (node instanceof OneInputTransformation<?, ?> operator) {
      return operator.getOperatorFactory();
    } else if (node instanceof TwoInputTransformation<?, ?, ?> operator) {
      return operator.getOperatorFactory();
    } else if (node instanceof AbstractMultipleInputTransformation<?> operator) {
      return operator.getOperatorFactory();
    } else if (node instanceof ReduceTransformation<?, ?> reduction) {
      return reduction.getReducer();
    } else if (node instanceof BroadcastStateTransformation<?, ?, ?> broadcast) {
      return broadcast.getUserFunction();
    } else if (node instanceof KeyedBroadcastStateTransformation<?, ?, ?, ?> broadcast) {
      return broadcast.getUserFunction();
    }
    return node.getClass().getName();
  }

  /** Omits random ids, and the sink's own operator, which changes with the table's definition. */
  private static final class StableObjectOutput extends ObjectOutputStream {
    private boolean hasLiveInputClass;

    StableObjectOutput(OutputStream output) throws IOException {
      super(output);
      enableReplaceObject(true);
    }

    @Override
    protected @Nullable Object replaceObject(Object value) {
      hasLiveInputClass |= LIVE_INPUT_CLASS.matcher(value.getClass().getName()).matches();
      return value instanceof BatchingOperator
              || (value instanceof String text && RANDOM_CLIENT_ID.matcher(text).matches())
          ? null
          : value;
    }
  }
}
