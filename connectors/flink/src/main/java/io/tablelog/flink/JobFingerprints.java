package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.OutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.core.fs.Path;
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

/**
 * Recognizes two submissions that read the same input. A source of files or Kafka topics is
 * compared by each of their names. Any other source does not show what it reads, so it and all
 * operators are compared in serialized form.
 */
final class JobFingerprints {
  /** Kafka's source has a random client id unless it has a consumer group. */
  private static final Pattern RANDOM_CLIENT_ID = Pattern.compile("KafkaSource--?\\d+");

  private static final Pattern SOCKET_SOURCE_CLASS =
      Pattern.compile("org\\.apache\\.flink\\..*\\.SocketTextStreamFunction");

  private static final String STARTING_OFFSETS_FIELD = "startingOffsetsInitializer";

  private static final Pattern LATEST_OFFSETS_CLASS =
      Pattern.compile("org\\.apache\\.flink\\..*\\.LatestOffsetsInitializer");

  private static final Pattern KAFKA_SUBSCRIBER_CLASS =
      Pattern.compile("org\\.apache\\.flink\\.connector\\.kafka\\..*Subscriber");

  /** A SQL source has the partition directories that existed when it was planned. */
  private static final Pattern PARTITION_PATH = Pattern.compile("(.*?)((?:/[^/=]+=[^/]*)*)/?");

  /** One directory can have several schemes, such as s3 and s3a, or none. */
  private static final Pattern SCHEME = Pattern.compile("^[\\w+.-]+:(//)?");

  /** The source of a SQL table without partitions, which unrelated jobs have in common. */
  private static final Pattern PLACEHOLDER_CLASS =
      Pattern.compile("org\\.apache\\.flink\\..*\\.CollectionInputFormat");

  private static final Pattern VALUES_CLASS =
      Pattern.compile("org\\.apache\\.flink\\..*\\.ValuesInputFormat");

  /** Follows a source's hash in the hash of a job that has one {@link Input}. */
  private static final String SINGLE_INPUT_INFIX = "-only-";

  /** Follows the hash of VALUES in an input of a job that has other inputs. */
  private static final String SHARED_VALUES_INFIX = "-with-";

  private JobFingerprints() {}

  /** The hash of a sink's uid with a path, a topic or serialized operators. */
  record Input(String hash, PartitionRange partitions) implements Serializable {}

  /**
   * Identifies what a job reads.
   *
   * @param hash covers all {@code inputs}. For serialized operators alone, it is their input's hash
   * @param relatedHashes are inputs of jobs that share a source with this one, but no input. Flink
   *     prunes the sources without partitions, so two runs of one statement can differ in that way
   * @param relatedPrefixes select further such inputs, whose hashes are known only in part. They
   *     need a listing of writer ids, which is empty on a server of an earlier release
   * @param requiresInitialBatch whether only a batch of the job's writer id records its source. It
   *     is false for VALUES, because Flink plans all statements without rows as equal VALUES
   */
  record Fingerprint(
      String hash,
      List<Input> inputs,
      List<String> relatedHashes,
      List<String> relatedPrefixes,
      boolean requiresInitialBatch)
      implements Serializable {}

  /**
   * {@code writer} is the sink's writer operator in the job of {@code stream}. Returns nothing if a
   * source cannot repeat its input.
   */
  static Optional<Fingerprint> computeFingerprint(DataStream<?> stream, Transformation<?> writer) {
    Map<String, List<String>> partitionsByName = new TreeMap<>();
    List<String> logicHashes = new ArrayList<>();
    Set<String> unknownSourceHashes = new TreeSet<>();
    Set<String> valuesHashes = new TreeSet<>();
    int sourceCount = 0;
    boolean hasUnknownSource = false;
    List<Transformation<?>> nodes = writer.getInputs().get(0).getTransitivePredecessors();
    for (Transformation<?> node : nodes) {
      // Whether the SQL sink adds an exchange depends on the parallelism.
      if (node instanceof PartitionTransformation) {
        continue;
      }
      StableObjectOutput logic = serializeObject(getLogic(node));
      if (!(node instanceof WithBoundedness)) {
        logicHashes.add(logic.getHash());
        continue;
      }
      if (logic.readsOnlyNewInput) {
        return Optional.empty();
      }
      sourceCount++;
      for (Path path : logic.paths) {
        Matcher parts =
            PARTITION_PATH.matcher(SCHEME.matcher(path.toUri().toASCIIString()).replaceFirst(""));
        checkState(parts.matches());
        partitionsByName
            .computeIfAbsent(parts.group(1), name -> new ArrayList<>())
            .add(parts.group(2));
      }
      // The only strings of a subscriber are its topics or its pattern.
      for (Object subscriber : logic.subscribers) {
        serializeObject(subscriber)
            .strings
            .keySet()
            .forEach(topic -> partitionsByName.put("kafka:" + topic, List.of("")));
      }
      if (logic.paths.isEmpty() && logic.subscribers.isEmpty()) {
        hasUnknownSource = true;
        String hash = logic.getHash();
        logicHashes.add(hash);
        if (logic.hasValuesClass) {
          for (List<String> projection : hashProjections(node, nodes)) {
            valuesHashes.add(hashValues(writer.getUid(), hash, projection));
          }
        } else if (!logic.hasPlaceholderClass) {
          unknownSourceHashes.add(hashValues(writer.getUid(), hash));
        }
      }
    }
    List<Input> inputs = new ArrayList<>();
    partitionsByName.forEach(
        (name, partitions) ->
            inputs.add(
                new Input(hashValues(writer.getUid(), name), PartitionRange.of(partitions))));
    if (!hasUnknownSource) {
      return Optional.of(new Fingerprint(hashInputs(inputs), inputs, List.of(), List.of(), false));
    }
    var parameters = new TreeMap<>(stream.getExecutionConfig().getGlobalJobParameters().toMap());
    String jobHash =
        hashValues(writer.getUid(), partitionsByName.keySet(), logicHashes, parameters);
    List<String> sourceHashes = List.copyOf(Sets.union(unknownSourceHashes, valuesHashes));
    if (inputs.isEmpty() && (sourceCount == 1 || unknownSourceHashes.isEmpty())) {
      return Optional.of(
          createSingleInputFingerprint(jobHash, sourceHashes, !unknownSourceHashes.isEmpty()));
    }
    inputs.add(new Input(jobHash, PartitionRange.ALL));
    // The hash of all operators changes with any one source.
    unknownSourceHashes.forEach(hash -> inputs.add(new Input(hash, PartitionRange.ALL)));
    // With jobHash, jobs that join different sources with equal VALUES have no common input.
    valuesHashes.forEach(
        hash -> inputs.add(new Input(hash + SHARED_VALUES_INFIX + jobHash, PartitionRange.ALL)));
    return Optional.of(
        new Fingerprint(
            hashInputs(inputs),
            inputs,
            List.of(),
            sourceHashes.stream().map(hash -> hash + SINGLE_INPUT_INFIX).toList(),
            false));
  }

  /**
   * The hash starts with that of a source, so the job's writer id records that source without an
   * empty commit. Two such jobs differ if their operators do.
   */
  private static Fingerprint createSingleInputFingerprint(
      String jobHash, List<String> sourceHashes, boolean requiresInitialBatch) {
    String hash =
        sourceHashes.isEmpty() ? jobHash : sourceHashes.get(0) + SINGLE_INPUT_INFIX + jobHash;
    // A stored writer id may lack the source's hash.
    List<String> relatedHashes = new ArrayList<>(List.of(jobHash));
    relatedHashes.addAll(sourceHashes);
    return new Fingerprint(
        hash,
        List.of(new Input(hash, PartitionRange.ALL)),
        relatedHashes,
        sourceHashes.stream().map(sourceHash -> sourceHash + SHARED_VALUES_INFIX).toList(),
        requiresInitialBatch);
  }

  /**
   * Flink may plan all VALUES of a statement as one constant row, with a generated projection for
   * each real row. Pruning removes some of them, so each hash is in a list of its own. A {@code
   * source} without projections has one empty list.
   */
  private static List<List<String>> hashProjections(
      Transformation<?> source, List<Transformation<?>> nodes) {
    List<List<String>> hashes =
        nodes.stream()
            .filter(node -> node.getInputs().contains(source))
            .map(JobFingerprints::getLogic)
            .filter(logic -> logic.getClass().getSimpleName().equals("CodeGenOperatorFactory"))
            .map(logic -> List.of(serializeObject(logic).getHash()))
            .toList();
    return hashes.isEmpty() ? List.of(List.of()) : hashes;
  }

  private static String hashInputs(List<Input> inputs) {
    return hashValues(
        inputs.stream()
            .map(
                input ->
                    input.hash()
                        + input.partitions().lowerBound()
                        + input.partitions().upperBound())
            .toArray());
  }

  private static String hashValues(Object... values) {
    return Hashing.murmur3_128().hashUnencodedChars(Arrays.toString(values)).toString();
  }

  private static StableObjectOutput serializeObject(Object value) {
    try (StableObjectOutput output =
        new StableObjectOutput(
            new HashingOutputStream(Hashing.murmur3_128(), OutputStream.nullOutputStream()))) {
      output.writeObject(value);
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot serialize an operator before the Tablelog sink", e);
    }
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

  /** A Kafka source may have the same class for the offsets at which it stops. */
  private static boolean startsAtLatestOffsets(Object value) {
    for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
      ObjectStreamClass form = ObjectStreamClass.lookup(type);
      if (form != null && form.getField(STARTING_OFFSETS_FIELD) != null) {
        try {
          Field field = type.getDeclaredField(STARTING_OFFSETS_FIELD);
          field.setAccessible(true);
          Object offsets = field.get(value);
          return offsets != null
              && LATEST_OFFSETS_CLASS.matcher(offsets.getClass().getName()).matches();
        } catch (ReflectiveOperationException e) {
          throw new IllegalStateException("Cannot read the starting offsets of " + type, e);
        }
      }
    }
    return false;
  }

  /** Omits random ids, and the sink's own operator, which changes with the table's definition. */
  private static final class StableObjectOutput extends ObjectOutputStream {
    private final HashingOutputStream hasher;
    private final Map<String, String> strings = new HashMap<>();
    private final List<Path> paths = new ArrayList<>();
    private final List<Object> subscribers = new ArrayList<>();
    private boolean readsOnlyNewInput;
    private boolean hasPlaceholderClass;
    private boolean hasValuesClass;

    StableObjectOutput(HashingOutputStream hasher) throws IOException {
      super(hasher);
      this.hasher = hasher;
      enableReplaceObject(true);
    }

    /** Can be called once. */
    String getHash() {
      return hasher.hash().toString();
    }

    @Override
    protected @Nullable Object replaceObject(Object value) {
      if (value instanceof String text) {
        // The serialized form must not depend on which equal strings are one instance.
        return RANDOM_CLIENT_ID.matcher(text).matches()
            ? null
            : strings.computeIfAbsent(text, first -> first);
      }
      String className = value.getClass().getName();
      readsOnlyNewInput |=
          SOCKET_SOURCE_CLASS.matcher(className).matches() || startsAtLatestOffsets(value);
      hasPlaceholderClass |= PLACEHOLDER_CLASS.matcher(className).matches();
      hasValuesClass |= VALUES_CLASS.matcher(className).matches();
      if (value instanceof Path[] inputPaths) {
        paths.addAll(List.of(inputPaths));
      } else if (KAFKA_SUBSCRIBER_CLASS.matcher(className).matches()) {
        subscribers.add(value);
      }
      return value instanceof BatchingOperator ? null : value;
    }
  }
}
