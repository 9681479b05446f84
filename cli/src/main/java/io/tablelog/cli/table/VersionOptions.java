package io.tablelog.cli.table;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.core.schema.PrimitiveType.TIMESTAMP;

import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.schema.Value;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a table version. */
public final class VersionOptions {
  @Option(names = "--version", order = 40, paramLabel = "N", description = "A retained version.")
  private @Nullable Long version;

  @Option(
      names = "--timestamp",
      order = 41,
      paramLabel = "TIME",
      description =
          "The version that was current at a time, such as 2025-01-31T12:00:00 (UTC unless it has an offset).")
  private @Nullable String timestamp;

  public boolean isSpecified() {
    return version != null || timestamp != null;
  }

  /** Returns the selected version, or the head. */
  public Snapshot getSnapshot(Table table) {
    if (version != null) {
      checkArgument(timestamp == null, "--version excludes --timestamp");
      return table.getSnapshotAt(version);
    }
    return timestamp != null
        ? table.getSnapshotAt((Instant) Value.of(TIMESTAMP, timestamp).toObject(TIMESTAMP))
        : table.getSnapshot();
  }

  /** Returns the selected version's number. An explicit one need not be retained any longer. */
  long resolveVersion(Table table) {
    return version != null && timestamp == null ? version : getSnapshot(table).getVersion();
  }
}
