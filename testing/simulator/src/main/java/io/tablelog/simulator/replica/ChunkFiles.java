package io.tablelog.simulator.replica;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bodies of immutable chunks, one file each. They bypass the database, whose log and write
 * stalls would make every small write wait for large uploads
 * (journal/decisions/simulator-storage.md). Thread-safe.
 */
final class ChunkFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ChunkFiles.class);
  private static final int THREAD_COUNT = 4;
  private static final long MAX_QUEUED_BYTES = 192L << 20;

  private final Path directory;
  private final Path temporaryDirectory;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final ExecutorService executor =
      Executors.newFixedThreadPool(THREAD_COUNT, new DefaultThreadFactory("chunk-writer", true));

  /** The caller holds the lock of {@code dataDirectory}. */
  ChunkFiles(Path dataDirectory) throws IOException {
    directory = Files.createDirectories(dataDirectory.resolve("chunks"));
    temporaryDirectory = Files.createDirectories(dataDirectory.resolve("incomplete-chunks"));
    MoreFiles.deleteDirectoryContents(temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    syncDirectory(dataDirectory);
  }

  /** Durably stores the bodies of those entries that are chunks. */
  CompletableFuture<Void> writeChunks(List<Entry> entries) {
    return CompletableFuture.allOf(
        entries.stream()
            .filter(Entry::isChunk)
            .map(this::submitWrite)
            .toArray(CompletableFuture[]::new));
  }

  /** Returns a chunk, or no bytes if it is deleted or damaged, so that another replica is asked. */
  byte[] readChunk(Key key) throws IOException {
    Path file = getFile(key);
    try (FileChannel channel = FileChannel.open(file)) {
      InputStream input = Channels.newInputStream(channel);
      byte[] checksum = input.readNBytes(Integer.BYTES);
      byte[] body = new byte[(int) channel.size() - checksum.length];
      ByteStreams.readFully(input, body);
      if (Arrays.equals(checksum, computeChecksum(body))) {
        return body;
      }
      LOG.warn("Chunk file {} does not match its checksum", file);
    } catch (NoSuchFileException e) {
      LOG.debug("Chunk file {} is deleted", file);
    }
    return Entry.NO_BYTES;
  }

  /** Deletes a chunk in the background; a failure only leaks its space. */
  void deleteChunk(Key key) {
    var unused = executor.submit(() -> Files.deleteIfExists(getFile(key)));
  }

  private CompletableFuture<Void> submitWrite(Entry entry) {
    if (queuedBytes.get() > MAX_QUEUED_BYTES) {
      return failedFuture(new UnavailableException("The replica's chunk queue is full"));
    }
    queuedBytes.addAndGet(entry.body().length);
    return CompletableFuture.runAsync(() -> writeFile(entry), executor);
  }

  private void writeFile(Entry entry) {
    Path temporaryFile = temporaryDirectory.resolve(UUID.randomUUID().toString());
    try {
      try (FileChannel channel =
          FileChannel.open(
              temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        ByteBuffer[] buffers = {
          ByteBuffer.wrap(computeChecksum(entry.body())), ByteBuffer.wrap(entry.body())
        };
        while (buffers[1].hasRemaining()) {
          channel.write(buffers);
        }
        channel.force(false);
      }
      Files.move(temporaryFile, getFile(entry.key()), StandardCopyOption.ATOMIC_MOVE);
      syncDirectory(directory);
    } catch (IOException e) {
      temporaryFile.toFile().delete();
      throw new UncheckedIOException(e);
    } finally {
      queuedBytes.addAndGet(-entry.body().length);
    }
  }

  private Path getFile(Key key) {
    return directory.resolve(Hashing.sha256().hashBytes(key.getBytes()).toString());
  }

  private static byte[] computeChecksum(byte[] body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    return Ints.toByteArray((int) checksum.getValue());
  }

  private static void syncDirectory(Path target) throws IOException {
    // Windows cannot open a directory, and journals its entries.
    if (File.separatorChar == '/') {
      try (FileChannel channel = FileChannel.open(target)) {
        channel.force(true);
      }
    }
  }

  @Override
  public void close() {
    executor.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(executor);
  }
}
