package io.tablelog.migration;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.migration.source.SourceContext;
import java.time.ZoneId;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The settings of {@link Migration}. Not thread-safe. */
public final class MigrationOptions {
  Map<String, String> environment = System.getenv();
  Map<String, String> catalogProperties = Map.of();
  Map<String, String> tableProperties = Map.of();
  Set<String> discardedFeatures = Set.of();
  @Nullable ZoneId timeZone;
  boolean inspectsSample;
  boolean isForced;
  boolean isExternal;
  ProgressListener listener = ProgressListener.NONE;

  /** The encoded size of the files that one commit of a first run adds, which bounds its memory. */
  long stepByteCount = 32 << 20;

  /**
   * Sets the {@code AWS_*} variables for the source's bucket. The default is the process's
   * environment.
   */
  @CanIgnoreReturnValue
  public MigrationOptions setEnvironment(Map<String, String> environment) {
    this.environment = Map.copyOf(environment);
    return this;
  }

  /**
   * Makes the location the name of a table in the Iceberg catalog with these properties. They are
   * never stored.
   */
  @CanIgnoreReturnValue
  public MigrationOptions setCatalogProperties(Map<String, String> catalogProperties) {
    this.catalogProperties = Map.copyOf(catalogProperties);
    return this;
  }

  /** Sets properties of the table, which nothing else can alter before its adoption. */
  @CanIgnoreReturnValue
  public MigrationOptions setTableProperties(Map<String, String> tableProperties) {
    this.tableProperties = Map.copyOf(tableProperties);
    return this;
  }

  /**
   * Gives up features that a table cannot keep, such as "constraints". Later runs keep this
   * declaration.
   */
  @CanIgnoreReturnValue
  public MigrationOptions setDiscardedFeatures(Collection<String> discardedFeatures) {
    checkArgument(
        SourceContext.DISCARDABLE_FEATURES.containsAll(discardedFeatures),
        "Cannot discard %s; expected any of %s",
        discardedFeatures,
        SourceContext.DISCARDABLE_FEATURES);
    this.discardedFeatures = Set.copyOf(discardedFeatures);
    return this;
  }

  /**
   * Sets the zone of Delta's timestamp partition values that have no offset. Later runs keep it.
   */
  @CanIgnoreReturnValue
  public MigrationOptions setTimeZone(@Nullable ZoneId timeZone) {
    this.timeZone = timeZone;
    return this;
  }

  /**
   * Checks only a sample of the new files, so that a run reads little more than metadata. It is off
   * because an unchecked file may give wrong rows. Turn it on if all files are known to follow the
   * rules for foreign files; see journal/decisions/migration.md.
   */
  @CanIgnoreReturnValue
  public MigrationOptions setInspectsSample(boolean inspectsSample) {
    this.inspectsSample = inspectsSample;
    return this;
  }

  /** Lets a source be adopted that cannot be fenced. Rows that it commits afterwards are lost. */
  @CanIgnoreReturnValue
  public MigrationOptions setForced(boolean isForced) {
    this.isForced = isForced;
    return this;
  }

  /**
   * Declares that no metastore deletes a Delta source's directory when it drops the table. An
   * adoption needs this unless the source's first commit shows it.
   */
  @CanIgnoreReturnValue
  public MigrationOptions setExternal(boolean isExternal) {
    this.isExternal = isExternal;
    return this;
  }

  /** Sets the receiver of progress. A total of 0 is unknown. */
  @CanIgnoreReturnValue
  public MigrationOptions setProgressListener(ProgressListener listener) {
    this.listener = listener;
    return this;
  }
}
