package io.tablelog.jobs.parquet;

import com.github.luben.zstd.Zstd;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.format.FileRules;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.ParquetConfiguration;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;

/**
 * A data file that is being written to a temporary directory. It needs no Hadoop class at run time.
 */
final class LocalDataFile<T> {
  private static final long ROW_GROUP_BYTES = 64 << 20;
  private static final int STATISTICS_LENGTH = 64;

  private final Partition partition;
  private final Path file;
  private final ParquetWriter<T> writer;

  LocalDataFile(Partition partition, WriteSupport<T> writeSupport, Path directory)
      throws IOException {
    this.partition = partition;
    this.file = Files.createTempFile(directory, "tablelog-", ".parquet");
    try {
      this.writer =
          new Builder<>(file, writeSupport)
              .withConf(new PlainParquetConfiguration())
              .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
              .withCodecFactory(new ZstdCodec())
              .withCompressionCodec(CompressionCodecName.ZSTD)
              .withRowGroupSize(ROW_GROUP_BYTES)
              .withStatisticsTruncateLength(STATISTICS_LENGTH)
              .build();
    } catch (IOException | RuntimeException | Error e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  Partition getPartition() {
    return partition;
  }

  long getByteCount() {
    return writer.getDataSize();
  }

  void writeRow(T row) throws IOException {
    writer.write(row);
  }

  /** Completes the local file, and describes it as the table's file at {@code path}. */
  DataFile finishFile(TableDefinition definition, String path) throws IOException {
    writer.close();
    return FileRules.checkWrittenFile(file)
        .describeFile(definition)
        .setPath(path)
        .setPartition(partition)
        .build();
  }

  /** Uploads the finished file, and deletes the local copy. */
  CompletableFuture<Void> uploadFile(ObjectStore store, String path) {
    return store.uploadFile(path, file).whenComplete((unused, error) -> file.toFile().delete());
  }

  void discardFile() throws IOException {
    try {
      writer.close();
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private static final class Builder<T> extends ParquetWriter.Builder<T, Builder<T>> {
    private final WriteSupport<T> writeSupport;

    Builder(Path file, WriteSupport<T> writeSupport) {
      super(new LocalOutputFile(file));
      this.writeSupport = writeSupport;
    }

    @Override
    protected Builder<T> self() {
      return this;
    }

    @Override
    @SuppressWarnings("deprecation") // The only abstract overload.
    protected WriteSupport<T> getWriteSupport(Configuration configuration) {
      return writeSupport;
    }

    @Override
    protected WriteSupport<T> getWriteSupport(ParquetConfiguration configuration) {
      return writeSupport;
    }
  }

  /**
   * Parquet's own codecs require the Hadoop runtime, and a page-sized buffer for each open file.
   */
  private static final class ZstdCodec
      implements CompressionCodecFactory, CompressionCodecFactory.BytesInputCompressor {
    @Override
    @SuppressWarnings("deprecation") // The replacement requires a buffer allocator.
    public BytesInput compress(BytesInput page) throws IOException {
      return BytesInput.from(Zstd.compress(page.toByteArray()));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.ZSTD;
    }

    @Override
    public BytesInputCompressor getCompressor(CompressionCodecName codec) {
      return this;
    }

    @Override
    public BytesInputDecompressor getDecompressor(CompressionCodecName codec) {
      throw new UnsupportedOperationException("This codec only compresses");
    }

    @Override
    public void release() {}
  }
}
