package io.tablelog.flink.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import java.io.IOException;
import java.util.List;
import org.apache.flink.api.connector.source.SourceSplit;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.core.memory.DataOutputView;

/**
 * The live rows of {@code files} or, if there are none, the row changes of the commits in ({@code
 * afterVersion}, {@code throughVersion}]. Each file belongs to a version of that range.
 *
 * @param number consecutive from 0, in the order of planning
 * @param timestampMs a commit time that is not after that of any of {@code files}
 * @param rowOffset the number of live rows of the first file that have been emitted
 */
public record TableSplit(
    long number,
    long afterVersion,
    long throughVersion,
    long timestampMs,
    FileList files,
    long rowOffset)
    implements SourceSplit {
  static final int STATE_VERSION = 1;

  static TableSplit ofCommits(long number, long afterVersion, long throughVersion) {
    return new TableSplit(number, afterVersion, throughVersion, 0, FileList.EMPTY, 0);
  }

  /** Returns a split that has no rows. */
  static TableSplit createFinished(long number) {
    return ofCommits(number, 0, 0);
  }

  TableSplit withRemainder(List<DataFile> remainingFiles, long newRowOffset) {
    return remainingFiles.isEmpty()
        ? createFinished(number)
        : new TableSplit(
            number,
            afterVersion,
            throughVersion,
            timestampMs,
            FileList.of(remainingFiles),
            newRowOffset);
  }

  @Override
  public String splitId() {
    return Long.toString(number);
  }

  /** Omits the files, whose partition values must not reach Flink's logs. */
  @Override
  public String toString() {
    return "split %d of versions %d to %d".formatted(number, afterVersion + 1, throughVersion);
  }

  void writeTo(DataOutputView output) throws IOException {
    output.writeLong(number);
    output.writeLong(afterVersion);
    output.writeLong(throughVersion);
    output.writeLong(timestampMs);
    writeFiles(files, output);
    output.writeLong(rowOffset);
  }

  static TableSplit readFrom(DataInputView input) throws IOException {
    return new TableSplit(
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        readFiles(input),
        input.readLong());
  }

  static void writeFiles(FileList files, DataOutputView output) throws IOException {
    byte[] bytes = files.toBytes().toByteArray();
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  static FileList readFiles(DataInputView input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return FileList.fromBytes(ByteString.copyFrom(bytes));
  }

  static DataInputView openState(int version, byte[] bytes) {
    checkArgument(
        version <= STATE_VERSION,
        "The source's state has version=%s; this connector reads versions up to %s",
        version,
        STATE_VERSION);
    return new DataInputDeserializer(bytes);
  }

  /** The stored form in checkpoints and savepoints. */
  public static final class Serializer implements SimpleVersionedSerializer<TableSplit> {
    @Override
    public int getVersion() {
      return STATE_VERSION;
    }

    @Override
    public byte[] serialize(TableSplit split) throws IOException {
      DataOutputSerializer output = new DataOutputSerializer(256);
      split.writeTo(output);
      return output.getCopyOfBuffer();
    }

    @Override
    public TableSplit deserialize(int version, byte[] bytes) throws IOException {
      return readFrom(openState(version, bytes));
    }
  }
}
