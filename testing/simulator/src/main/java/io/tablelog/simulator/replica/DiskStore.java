package io.tablelog.simulator.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Entries and the epoch in RocksDB, and chunks beside it. Thread-safe; no call may overlap or
 * follow {@link #close}.
 */
final class DiskStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskStore.class);
  private static final int BALLOT_BYTES = 3 * Long.BYTES;
  private static final long MEMTABLE_BYTES = 8L << 20;
  private static final byte[] EPOCH_KEY = "epoch".getBytes(UTF_8);
  private static final byte[] IDENTITY_KEY = "identity".getBytes(UTF_8);

  private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
  private final RateLimiter failureLogLimiter = RateLimiter.create(0.1);
  private final Path directory;
  private final RocksDB database;
  private final ColumnFamilyHandle headers;
  private final ColumnFamilyHandle bodies;
  private final WriteOptions synchronousWrite;
  private final ChunkFiles chunkFiles;

  /** An entry to store, and whether its key may have an older body on disk. */
  record Write(Entry entry, boolean replacesValue) {}

  /**
   * Opens or creates a store.
   *
   * @param identity the node's position in its cluster, which must equal the stored one
   */
  DiskStore(Path directory, String identity) throws IOException {
    this.directory = directory;
    loadNativeLibrary(Files.createDirectories(directory));
    BlockBasedTableConfig tableConfig =
        new BlockBasedTableConfig()
            .setBlockCache(addResource(new LRUCache(8L << 20)))
            .setFilterPolicy(addResource(new BloomFilter(10)));
    ColumnFamilyOptions headerOptions =
        createFamilyOptions(tableConfig)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            // Bulk deletions write random keys faster than leveled compaction merges them, and
            // RocksDB then delays every write; see journal/measurements/ten-times-load.md.
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setLevel0FileNumCompactionTrigger(8)
            .setLevel0SlowdownWritesTrigger(64)
            .setLevel0StopWritesTrigger(96);
    // Blob files keep compaction from rewriting bodies.
    ColumnFamilyOptions bodyOptions =
        createFamilyOptions(tableConfig)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setEnableBlobFiles(true)
            .setMinBlobSize(4096)
            .setEnableBlobGarbageCollection(true);
    DBOptions options =
        addResource(new DBOptions())
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setAllowFAllocate(false)
            .setMaxOpenFiles(512)
            .setMaxBackgroundJobs(4)
            .setMaxTotalWalSize(16 * MEMTABLE_BYTES)
            .setKeepLogFileNum(2);
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try {
      database =
          addResource(
              RocksDB.open(
                  options,
                  directory.resolve("objects").toString(),
                  List.of(
                      new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, headerOptions),
                      new ColumnFamilyDescriptor("headers".getBytes(UTF_8), headerOptions),
                      new ColumnFamilyDescriptor("bodies".getBytes(UTF_8), bodyOptions)),
                  families));
      families.forEach(this::addResource);
      headers = families.get(1);
      bodies = families.get(2);
      synchronousWrite = addResource(new WriteOptions()).setSync(true);
      checkIdentity(identity);
      chunkFiles = new ChunkFiles(directory);
    } catch (RocksDBException | IOException e) {
      closeDatabase();
      throw new IOException(
          "Cannot open data directory %s: %s".formatted(directory, e.getMessage()), e);
    }
  }

  /** Extracts the library under a fixed name; a temporary file would leak on every SIGKILL. */
  private static void loadNativeLibrary(Path directory) throws IOException {
    NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
    RocksDB.loadLibrary();
  }

  private ColumnFamilyOptions createFamilyOptions(BlockBasedTableConfig tableConfig) {
    return addResource(new ColumnFamilyOptions())
        .setTableFormatConfig(tableConfig)
        .setWriteBufferSize(MEMTABLE_BYTES)
        // Most lookups are for new keys; the filter spares them the skip list.
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setMaxBytesForLevelBase(4 * MEMTABLE_BYTES)
        .setTargetFileSizeBase(2 * MEMTABLE_BYTES)
        .setMaxWriteBufferNumber(8);
  }

  private <T extends AbstractNativeReference> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Keys are hashed by node count, so a directory in another position would hide its objects. */
  private void checkIdentity(String identity) throws RocksDBException, IOException {
    byte[] stored = database.get(IDENTITY_KEY);
    if (stored == null) {
      database.put(synchronousWrite, IDENTITY_KEY, identity.getBytes(UTF_8));
    } else if (!identity.equals(new String(stored, UTF_8))) {
      throw new IOException(
          "it belongs to %s, but this is %s".formatted(new String(stored, UTF_8), identity));
    }
  }

  /** Stores the bodies of chunks, which must precede {@link #writeBatch} for their entries. */
  CompletableFuture<Void> writeChunks(List<Entry> entries) {
    return chunkFiles.writeChunks(entries);
  }

  long readEpoch() {
    try {
      byte[] stored = database.get(EPOCH_KEY);
      return stored == null ? 0 : Longs.fromByteArray(stored);
    } catch (RocksDBException e) {
      throw wrapFailure(e);
    }
  }

  Entry readEntry(Key key, boolean includesBody) {
    try {
      byte[] keyBytes = key.getBytes();
      if (!includesBody) {
        return decodeEntry(key, readHeader(keyBytes), null);
      } else if (key.isChunkKey()) {
        byte[] stored = readHeader(keyBytes);
        return decodeEntry(key, stored, stored == null ? null : chunkFiles.readChunk(key));
      }
      Snapshot snapshot = database.getSnapshot();
      try (ReadOptions options = new ReadOptions().setSnapshot(snapshot)) {
        byte[] stored = database.get(headers, options, keyBytes);
        return decodeEntry(
            key, stored, stored == null ? null : database.get(bodies, options, keyBytes));
      } finally {
        database.releaseSnapshot(snapshot);
      }
    } catch (RocksDBException | IOException e) {
      throw wrapFailure(e);
    }
  }

  /** Returns the entries of {@code keys} in order, without bodies. */
  List<Entry> readHeaders(List<Key> keys) {
    if (keys.isEmpty()) {
      return List.of();
    }
    try {
      List<byte[]> stored =
          database.multiGetAsList(
              Collections.nCopies(keys.size(), headers), keys.stream().map(Key::getBytes).toList());
      List<Entry> entries = new ArrayList<>();
      for (int index = 0; index < keys.size(); index++) {
        Key key = keys.get(index);
        // A multi-get also returns null for a key that it cannot read. A single get throws.
        byte[] header = stored.get(index) == null ? readHeader(key.getBytes()) : stored.get(index);
        entries.add(decodeEntry(key, header, null));
      }
      return entries;
    } catch (RocksDBException e) {
      throw wrapFailure(e);
    }
  }

  /**
   * Passes the entries of {@code [start, end)}, without bodies, until the consumer returns false.
   */
  void scanEntries(Key start, Key end, Predicate<Entry> consumer) {
    try (RocksIterator iterator = database.newIterator(headers)) {
      for (iterator.seek(start.getBytes()); iterator.isValid(); iterator.next()) {
        Key key = new Key(iterator.key());
        if (key.compareTo(end) >= 0 || !consumer.test(decodeEntry(key, iterator.value(), null))) {
          return;
        }
      }
      iterator.status();
    } catch (RocksDBException e) {
      throw wrapFailure(e);
    }
  }

  private byte @Nullable [] readHeader(byte[] keyBytes) throws RocksDBException {
    return database.get(headers, keyBytes);
  }

  /** Stores the entries and the epoch atomically, with one fsync. */
  void writeBatch(long epoch, List<Write> writes) {
    try (WriteBatch batch = new WriteBatch()) {
      batch.put(EPOCH_KEY, Longs.toByteArray(epoch));
      for (Write write : writes) {
        Entry entry = write.entry();
        byte[] keyBytes = entry.key().getBytes();
        batch.put(headers, keyBytes, encodeHeader(entry));
        if (entry.key().isChunkKey()) {
          if (!entry.isChunk()) {
            chunkFiles.deleteChunk(entry.key());
          }
        } else if (entry.body().length > 0) {
          batch.put(bodies, keyBytes, entry.body());
        } else if (write.replacesValue()) {
          batch.delete(bodies, keyBytes);
        }
      }
      database.write(synchronousWrite, batch);
    } catch (RocksDBException e) {
      throw wrapFailure(e);
    }
  }

  private static byte[] encodeHeader(Entry entry) {
    return ByteBuffer.allocate(BALLOT_BYTES + entry.header().length)
        .putLong(entry.ballot().epoch())
        .putLong(entry.ballot().counter())
        .putLong(entry.ballot().tieBreaker())
        .put(entry.header())
        .array();
  }

  private static Entry decodeEntry(Key key, byte @Nullable [] stored, byte @Nullable [] body) {
    if (stored == null) {
      return Entry.createEmpty(key, Ballot.ZERO);
    }
    ByteBuffer buffer = ByteBuffer.wrap(stored);
    return new Entry(
        key,
        new Ballot(buffer.getLong(), buffer.getLong(), buffer.getLong()),
        Arrays.copyOfRange(stored, BALLOT_BYTES, stored.length),
        body == null ? Entry.NO_BYTES : body);
  }

  private UncheckedIOException wrapFailure(Exception cause) {
    if (failureLogLimiter.tryAcquire()) {
      LOG.error("I/O error in {}: {}", directory, cause.getMessage());
    }
    return new UncheckedIOException(
        new IOException("I/O error in %s: %s".formatted(directory, cause.getMessage()), cause));
  }

  @Override
  public void close() {
    chunkFiles.close();
    closeDatabase();
  }

  private void closeDatabase() {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }
}
