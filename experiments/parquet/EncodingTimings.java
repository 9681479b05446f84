import com.github.luben.zstd.Zstd;
import com.google.common.reflect.Reflection;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.PageCodecs;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.FileEncoder;
import io.tablelog.parquet.write.FileSchema;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/**
 * Compares the page encoders and decoders of rows/parquet with the rejected design: the column
 * writers and readers of parquet-java, called directly on the same vectors.
 */
public final class EncodingTimings {
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, tag string, email string, amount decimal(12, 2), seen timestamp, score double");
  private static final List<Field> COLUMNS = DEFINITION.getSchema().getFields();
  private static final MessageType MESSAGE =
      MessageTypeParser.parseMessageType(
          """
          message table {
            optional int64 id = 1; optional binary tag (STRING) = 2; optional binary email (STRING) = 3;
            optional int64 amount (DECIMAL(12,2)) = 4; optional int64 seen (TIMESTAMP(MICROS,true)) = 5;
            optional double score = 6;
          }""");
  private static final List<byte[]> PAGES = new ArrayList<>();

  private static boolean recordsPages;

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("encoding-");
    List<RowBatch> large = IntStream.range(0, 240).mapToObj(seed -> createBatch(seed, 4096)).toList();
    List<RowBatch> small = List.of(createBatch(0, 200));
    Path file = writeWithTablelog(large, directory);
    recordsPages = true;
    deleteFile(writeWithLibrary(large, directory));
    recordsPages = false;
    Map<String, Callable<Long>> cases = new LinkedHashMap<>();
    cases.put("write, tablelog", () -> deleteFile(writeWithTablelog(large, directory)));
    cases.put("write, parquet-java", () -> deleteFile(writeWithLibrary(large, directory)));
    cases.put("1000 files of 200 rows, tablelog", repeatCall(() -> deleteFile(writeWithTablelog(small, directory))));
    cases.put("1000 files of 200 rows, parquet-java", repeatCall(() -> deleteFile(writeWithLibrary(small, directory))));
    for (int columnCount : new int[] {1, COLUMNS.size()}) {
      cases.put("read " + columnCount + " columns, tablelog", () -> readWithTablelog(file, columnCount));
      cases.put("read " + columnCount + " columns, parquet-java", () -> readWithLibrary(file, columnCount));
    }
    for (int level : new int[] {1, 3}) {
      cases.put("only zstd level " + level, () -> PAGES.stream().mapToLong(page -> Zstd.compress(page, level).length).sum());
    }
    Map<String, List<Long>> times = new LinkedHashMap<>();
    var threads = ManagementFactory.getThreadMXBean();
    for (int run = -5; run < 7; run++) {
      for (var entry : cases.entrySet()) {
        long start = threads.getCurrentThreadCpuTime();
        long result = entry.getValue().call();
        if (run >= 0) {
          times.computeIfAbsent(entry.getKey() + ", result " + result, key -> new ArrayList<>()).add((threads.getCurrentThreadCpuTime() - start) / 1_000_000);
        }
      }
    }
    times.forEach((name, values) -> System.out.println(name + ": " + values.stream().sorted().toList() + " ms"));
    Files.delete(file);
    Files.delete(directory);
  }

  private static RowBatch createBatch(int seed, int rowCount) {
    Random random = new Random(seed);
    RowBatch batch = new RowBatch(COLUMNS);
    for (int index = 0; index < rowCount; index++) {
      long id = random.nextInt(500_000_000);
      batch.appendRow(
          new Object[] {
            id,
            "segment-" + (int) (1000 * Math.pow(random.nextDouble(), 3)),
            "user" + id + "@example.com",
            index % 10 == 0 ? null : BigDecimal.valueOf(random.nextInt(100_000), 2),
            Instant.ofEpochMilli(1_800_000_000_000L + seed * 50_000L + random.nextInt(50_000)),
            random.nextDouble()
          });
    }
    return batch;
  }

  private static Callable<Long> repeatCall(Callable<Long> call) {
    return () -> {
      for (int count = 1; count < 1000; count++) {
        call.call();
      }
      return call.call();
    };
  }

  private static long deleteFile(Path path) throws IOException {
    long byteCount = Files.size(path);
    Files.delete(path);
    return byteCount;
  }

  private static Path writeWithTablelog(List<RowBatch> batches, Path directory) throws IOException {
    FileEncoder file = new FileEncoder(new FileSchema(COLUMNS), () -> directory);
    for (RowBatch batch : batches) {
      file.writeBatch(batch);
    }
    return file.finishLocalFile();
  }

  private static Path writeWithLibrary(List<RowBatch> batches, Path directory) throws IOException {
    Path path = Files.createTempFile(directory, "", "");
    ParquetProperties properties = ParquetProperties.builder().withSizeStatisticsEnabled(false).withMinRowCountForPageSizeCheck(4096).build();
    var file = new ParquetFileWriter(new LocalOutputFile(path), MESSAGE, ParquetFileWriter.Mode.OVERWRITE, 128 << 20, 0, null, properties);
    var pages = new ColumnChunkPageWriteStore(new Compressor(), MESSAGE, new HeapByteBufferAllocator(), 40);
    ColumnWriteStore store = properties.newColumnWriteStore(MESSAGE, pages);
    ColumnWriter[] writers = MESSAGE.getColumns().stream().map(store::getColumnWriter).toArray(ColumnWriter[]::new);
    for (RowBatch batch : batches) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        for (int column = 0; column < writers.length; column++) {
          writeValue(writers[column], batch.getColumn(column), row);
        }
        store.endRecord();
      }
    }
    file.start();
    file.startBlock(batches.stream().mapToLong(RowBatch::getRowCount).sum());
    store.flush();
    pages.flushToFileWriter(file);
    file.endBlock();
    file.end(Map.of());
    return path;
  }

  private static void writeValue(ColumnWriter writer, ColumnVector vector, int row) {
    if (vector.isNull(row)) {
      writer.writeNull(0, 0);
    } else if (vector instanceof BinaryVector binary) {
      writer.write(Binary.fromConstantByteArray(binary.getBuffer(), binary.getOffset(row), binary.getLength(row)), 0, 1);
    } else if (vector.getType() == PrimitiveType.DOUBLE) {
      writer.write(((LongVector) vector).getDouble(row), 0, 1);
    } else {
      writer.write(((LongVector) vector).getLong(row), 0, 1);
    }
  }

  private static long readWithTablelog(Path path, int columnCount) {
    DataFile file = ParquetFooter.readFile(path).describeFile(DEFINITION).setPath(path.toString()).build();
    // Reading on the calling thread counts the copy from the page cache for both readers.
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> method.getName().equals("getRange") ? readRange(path, (Long) arguments[1], (Integer) arguments[2]) : "file");
    DataFileReader reader =
        new TableReader(DEFINITION, store, new FileStores(Map.of())).openFile(file.toBuilder().setPath("file").build(), COLUMNS.subList(0, columnCount)).join();
    long rowCount = 0;
    for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
      rowCount += batch.getRowCount();
    }
    return rowCount;
  }

  private static CompletableFuture<byte[]> readRange(Path path, long offset, int length) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      byte[] bytes = new byte[length];
      file.seek(offset);
      file.readFully(bytes);
      return CompletableFuture.completedFuture(bytes);
    }
  }

  private static long readWithLibrary(Path path, int columnCount) throws IOException {
    try (ParquetFileReader file = ParquetFileReader.open(new LocalInputFile(path))) {
      MessageType projection = new MessageType("table", MESSAGE.getFields().subList(0, columnCount));
      file.setRequestedSchema(projection);
      for (PageReadStore group = file.readNextRowGroup(); group != null; group = file.readNextRowGroup()) {
        for (int index = 0; index < columnCount; index++) {
          ColumnDescriptor column = projection.getColumns().get(index);
          ColumnReader reader = new ColumnReaderImpl(column, group.getPageReader(column), new PrimitiveConverter() {}, null);
          ColumnVector vector = ColumnVector.createVector(COLUMNS.get(index).type());
          for (long remaining = group.getRowCount(); remaining > 0; remaining -= 4096) {
            vector.clearValues();
            readValues(reader, vector, (int) Math.min(remaining, 4096));
          }
        }
      }
      return file.getRecordCount();
    }
  }

  private static void readValues(ColumnReader reader, ColumnVector vector, int count) {
    for (int row = 0; row < count; row++) {
      if (reader.getCurrentDefinitionLevel() == 0) {
        vector.appendNull();
      } else if (vector instanceof BinaryVector binary) {
        ByteBuffer bytes = reader.getBinary().toByteBuffer();
        binary.appendBytes(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
      } else if (vector.getType() == PrimitiveType.DOUBLE) {
        ((LongVector) vector).appendDouble(reader.getDouble());
      } else {
        ((LongVector) vector).appendLong(reader.getLong());
      }
      reader.consume();
    }
  }

  private static final class Compressor implements BytesInputCompressor {
    @Override
    @SuppressWarnings("deprecation")
    public BytesInput compress(BytesInput input) throws IOException {
      byte[] page = input.toByteArray();
      if (recordsPages) {
        PAGES.add(page);
      }
      return BytesInput.from(PageCodecs.compressPage(page, page.length));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.ZSTD;
    }

    @Override
    public void release() {}
  }
}
