package io.tablelog.spark.read;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Table;
import io.tablelog.client.internal.catalog.TablePredecessors;
import io.tablelog.spark.option.OptionSet;
import io.tablelog.spark.option.OptionSpec;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.sql.SparkSession;

/** The declaration of the version of a write's target from which its input was computed. */
public final class ReadVersions {
  /** The value of {@code none}, which declares that the input does not depend on the target. */
  static final Declaration NONE = new Declaration(0, "");

  private static final String ID_SEPARATOR = "@";
  private static final OptionSpec<Long> VERSION_NUMBER = OptionSpec.ofLong("read-version", 1);

  public static final OptionSpec<Declaration> OPTION =
      OptionSpec.of(
          VERSION_NUMBER.name(),
          "the result of version_token, a version number or none",
          ReadVersions::parseDeclaration);

  /** The session's default for {@link #OPTION}, until its next commit. */
  public static final String SETTING = "spark.tablelog.read-version";

  private static final int MAX_ISSUED_VERSION_COUNT = 1000;

  /** The keys of each session's cache are a table's name and a version number. */
  private static final LoadingCache<SparkSession, Cache<List<Object>, TableVersion>>
      ISSUED_VERSIONS =
          Caffeine.newBuilder()
              .weakKeys()
              .build(unused -> Caffeine.newBuilder().maximumSize(MAX_ISSUED_VERSION_COUNT).build());

  /** A value of the option. {@code tableId} is empty for a plain number. */
  public record Declaration(long version, String tableId) {}

  private ReadVersions() {}

  /** Returns the value of the option that names {@code version} and its table, in any session. */
  public static String formatToken(TableVersion version) {
    return version.snapshot().getVersion() + ID_SEPARATOR + version.table().getId();
  }

  private static Declaration parseDeclaration(String text) {
    if (text.equalsIgnoreCase("none")) {
      return NONE;
    }
    List<String> parts = Splitter.on(ID_SEPARATOR).limit(2).splitToList(text);
    checkArgument(!text.endsWith(ID_SEPARATOR));
    return new Declaration(
        VERSION_NUMBER.parser().apply(parts.get(0)), parts.size() == 1 ? "" : parts.get(1));
  }

  /**
   * Refuses {@code declared} unless it is known to be a version of {@code target}. A table that
   * takes a name by a rename repeats the version numbers of the former one.
   */
  static void checkTable(TableVersion target, Declaration declared) {
    long version = declared.version();
    Table table = target.table();
    Optional<TableVersion> issuer = findIssuingTable(target, version);
    if (!declared.tableId().isEmpty() || issuer.isPresent()) {
      if (declared.tableId().isEmpty()
          ? issuer.get().isFormerTableOf(target)
          : !declared.tableId().equals(table.getId())) {
        throw createConflict(
            target,
            "read-version=%s is a version of another table, which had the name %s. Compute the input again"
                .formatted(version, table.getName()));
      }
      return;
    }
    Optional<String> refusal = TablePredecessors.findStartRefusal(table, version);
    if (refusal.isPresent()) {
      throw createConflict(
          target,
          "%s. Before the job reads the table, get the value of read-version with the procedure version_token, which also identifies the table"
              .formatted(refusal.get()));
    }
  }

  private static CommitConflictException createConflict(TableVersion target, String message) {
    return new CommitConflictException(message, target.snapshot().getIncarnation(), List.of());
  }

  /** Records that the session got the number of {@code version} from its table. */
  public static void recordIssuedVersion(TableVersion version) {
    ISSUED_VERSIONS
        .get(SparkSession.active())
        .put(List.of(version.resolveName(), version.snapshot().getVersion()), version);
  }

  /** Returns the table with the name of {@code target} from which the session last got a number. */
  private static Optional<TableVersion> findIssuingTable(TableVersion target, long version) {
    return Optional.ofNullable(
        ISSUED_VERSIONS
            .get(SparkSession.active())
            .getIfPresent(List.of(target.resolveName(), version)));
  }

  /**
   * Refuses {@code operation}, whose commit can validate no read, while the session declares one.
   */
  public static void checkNoDeclaredRead(String operation) {
    findReadVersion(Map.of())
        .ifPresent(
            declared ->
                checkArgument(
                    declared.equals(NONE),
                    "The procedure %s cannot validate %s=%s; unset it, or write the rows with a statement instead",
                    operation,
                    SETTING,
                    declared.version()));
  }

  /** Returns the declaration of {@code options}, or else of the session. */
  static Optional<Declaration> findReadVersion(Map<String, String> options) {
    Map<String, String> declared = Maps.filterKeys(options, OPTION::matchesKey);
    var settings = SparkSession.active().conf();
    return OptionSet.of("write option", OPTION)
        .parseOptions(
            declared.isEmpty() && settings.contains(SETTING)
                ? Map.of(OPTION.name(), settings.get(SETTING))
                : declared)
        .findValue(OPTION);
  }
}
