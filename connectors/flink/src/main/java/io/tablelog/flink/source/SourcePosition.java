package io.tablelog.flink.source;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.jspecify.annotations.Nullable;

/**
 * The part of a table for which a source has created splits.
 *
 * @param version the version of the initial snapshot, or the last planned commit
 * @param isInSnapshot whether files of the initial snapshot remain
 * @param lastFile the last planned file of the initial snapshot, in the order of files
 * @param endVersion the last version to read, or {@link #UNBOUNDED}
 */
public record SourcePosition(
    String tableId,
    boolean isChangelog,
    long version,
    boolean isInSnapshot,
    @Nullable DataFile lastFile,
    long endVersion)
    implements Serializable {
  public static final long UNBOUNDED = Long.MAX_VALUE;

  public boolean isBounded() {
    return endVersion != UNBOUNDED;
  }

  public boolean isAtEnd() {
    return !isInSnapshot && version >= endVersion;
  }

  SourcePosition withTableId(String newTableId) {
    return new SourcePosition(newTableId, isChangelog, version, isInSnapshot, lastFile, endVersion);
  }

  /** Returns the start of a bounded source that ends with {@code newEndVersion} instead. */
  public SourcePosition extendToVersion(long newEndVersion) {
    return new SourcePosition(
        tableId,
        isChangelog,
        isInSnapshot ? newEndVersion : version,
        isInSnapshot,
        lastFile,
        newEndVersion);
  }

  SourcePosition advanceToFile(DataFile file) {
    return new SourcePosition(tableId, isChangelog, version, true, file, endVersion);
  }

  SourcePosition advanceToVersion(long newVersion) {
    return new SourcePosition(tableId, isChangelog, newVersion, false, null, endVersion);
  }

  void writeTo(DataOutputView output) throws IOException {
    output.writeUTF(tableId);
    output.writeBoolean(isChangelog);
    output.writeLong(version);
    output.writeBoolean(isInSnapshot);
    TableSplit.writeFiles(FileList.of(lastFile == null ? List.of() : List.of(lastFile)), output);
    output.writeLong(endVersion);
  }

  static SourcePosition readFrom(DataInputView input) throws IOException {
    return new SourcePosition(
        input.readUTF(),
        input.readBoolean(),
        input.readLong(),
        input.readBoolean(),
        TableSplit.readFiles(input).stream().findFirst().orElse(null),
        input.readLong());
  }
}
