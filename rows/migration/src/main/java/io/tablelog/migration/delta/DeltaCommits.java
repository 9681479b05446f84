package io.tablelog.migration.delta;

import static io.tablelog.core.state.MigrationSources.DELTA_FENCE_PREFIX;
import static io.tablelog.parquet.store.Transfers.awaitResult;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Streams;
import io.delta.kernel.internal.actions.Protocol;
import io.delta.kernel.internal.tablefeatures.TableFeature;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.storage.ObjectInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The commit files of a Delta log, the last of which may be the fence. */
record DeltaCommits(SourceStorage storage, String logDirectory) {
  /** No Delta client knows this feature, so each refuses to read, write or vacuum the table. */
  private static final String FENCE_FEATURE = "tablelogAdopted";

  private static final Pattern COMMIT_NAME = Pattern.compile("\\d{20}\\.json");

  String getLocation(long version) {
    return logDirectory + "/" + formatVersion(version) + ".json";
  }

  /** Returns the versions from {@code firstVersion} on that have a commit file, in order. */
  List<Long> listVersions(long firstVersion) {
    return storage.listDirectory(logDirectory, formatVersion(firstVersion)).stream()
        .map(ObjectInfo::key)
        .filter(COMMIT_NAME.asMatchPredicate())
        .map(name -> Long.parseLong(name.substring(0, name.indexOf('.'))))
        .toList();
  }

  String readEtag(long version) {
    return storage.readEtag(getLocation(version));
  }

  boolean endsWithFence(long version) {
    return isFence(version) && listVersions(version + 1).isEmpty();
  }

  boolean isFence(long version) {
    var file = storage.resolveLocation(getLocation(version));
    byte[] prefix = DELTA_FENCE_PREFIX.getBytes(UTF_8);
    return storage.findObject(getLocation(version)).isPresent()
        && Arrays.equals(awaitResult(file.store().getRange(file.key(), 0, prefix.length)), prefix);
  }

  /**
   * Returns false if the first commit shows that the table was created at a path of its own. Only
   * Spark records {@code isManaged}, and the log's cleanup deletes that commit.
   */
  boolean mayBeManaged() {
    Optional<byte[]> firstCommit = storage.findContent(getLocation(0));
    if (firstCommit.isEmpty()) {
      return true;
    }
    JsonNode info = parseCommitInfo(firstCommit.get());
    JsonNode parameters = info.path("operationParameters");
    if (parameters.has("isManaged")) {
      return parameters.get("isManaged").asBoolean(true);
    }
    return parameters.has("catalogTable")
        || (info.path("operation").asText().matches("(CREATE|REPLACE|CLONE).*")
            && !parameters.has("location"));
  }

  private static JsonNode parseCommitInfo(byte[] content) {
    try (MappingIterator<JsonNode> actions =
        new ObjectMapper().readerFor(JsonNode.class).readValues(content)) {
      return Streams.stream(actions)
          .filter(action -> action.hasNonNull("commitInfo"))
          .map(action -> action.get("commitInfo"))
          .findFirst()
          .orElse(MissingNode.getInstance());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Commits the fence after {@code version}, unless a later commit may have changed the definition.
   */
  boolean tryFence(long version, Protocol protocol) {
    // Kernel fails on a feature that it lacks, but only the legacy versions need expanding.
    Set<TableFeature> implied = protocol.getImplicitlySupportedFeatures();
    Map<String, Object> action =
        Map.of(
            "minReaderVersion",
            3,
            "minWriterVersion",
            7,
            "readerFeatures",
            listNames(
                implied.stream().filter(TableFeature::isReaderWriterFeature),
                protocol.getMinReaderVersion() == 2
                    ? Set.of("columnMapping")
                    : protocol.getReaderFeatures()),
            "writerFeatures",
            listNames(implied.stream(), protocol.getWriterFeatures()));
    String fence =
        DELTA_FENCE_PREFIX + new ObjectMapper().valueToTree(Map.of("protocol", action)) + "\n";
    for (long next = version + 1; ; next++) {
      String commit = storage.createIfAbsent(getLocation(next), fence);
      if (commit.startsWith(DELTA_FENCE_PREFIX)) {
        return true;
      } else if (commit.contains("\"metaData\"") || commit.contains("\"minReaderVersion\"")) {
        return false;
      }
    }
  }

  private static List<String> listNames(Stream<TableFeature> implied, Set<String> declared) {
    return Streams.concat(
            implied.map(TableFeature::featureName), declared.stream(), Stream.of(FENCE_FEATURE))
        .distinct()
        .sorted()
        .toList();
  }

  private static String formatVersion(long version) {
    return String.format(Locale.ROOT, "%020d", version);
  }
}
