package io.tablelog.core.part;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tablelog.storage.StorageException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Parts that only this process uses, in the pages of one temporary file. The file is unlinked when
 * it is opened, so its space is freed when this object is collected or the process dies. Calls
 * block. Thread-safe.
 */
final class SpillFile {
  private static final int PAGE_BYTE_COUNT = 64 << 10;

  private final Map<String, int[]> pagesByKey = new HashMap<>();
  private final BitSet usedPages = new BitSet();
  private @Nullable FileChannel channel;

  synchronized void writePart(String key, byte[] bytes) {
    int[] pages = new int[(bytes.length + PAGE_BYTE_COUNT - 1) / PAGE_BYTE_COUNT];
    try {
      for (int index = 0; index < pages.length; index++) {
        pages[index] = usedPages.nextClearBit(0);
        usedPages.set(pages[index]);
        int start = index * PAGE_BYTE_COUNT;
        ByteBuffer page =
            ByteBuffer.wrap(bytes, start, Math.min(PAGE_BYTE_COUNT, bytes.length - start)).slice();
        while (page.hasRemaining()) {
          openChannel().write(page, (long) pages[index] * PAGE_BYTE_COUNT + page.position());
        }
      }
    } catch (IOException failure) {
      throw describeFailure(failure);
    }
    pagesByKey.put(key, pages);
  }

  /** Reads {@code length} bytes from {@code offset}, which must lie within the part. */
  synchronized byte[] readRange(String key, long offset, int length) {
    int[] pages = pagesByKey.get(key);
    if (pages == null) {
      throw new DamagedPartException(key, "it is absent");
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      while (bytes.position() < length) {
        long position = offset + bytes.position();
        int pageOffset = (int) (position % PAGE_BYTE_COUNT);
        long pageStart = (long) pages[(int) (position / PAGE_BYTE_COUNT)] * PAGE_BYTE_COUNT;
        bytes.limit(Math.min(length, bytes.position() + PAGE_BYTE_COUNT - pageOffset));
        if (openChannel().read(bytes, pageStart + pageOffset) < 0) {
          throw new EOFException("The part " + key + " ends before offset=" + position);
        }
      }
    } catch (IOException failure) {
      throw describeFailure(failure);
    }
    return bytes.array();
  }

  /** Makes the pages of {@code key} available to later parts. An unknown key is ignored. */
  synchronized void deletePart(String key) {
    int[] pages = pagesByKey.remove(key);
    for (int index = 0; pages != null && index < pages.length; index++) {
      usedPages.clear(pages[index]);
    }
  }

  private FileChannel openChannel() throws IOException {
    if (channel == null) {
      channel =
          FileChannel.open(
              Files.createTempFile("tablelog-recovery-", null), READ, WRITE, DELETE_ON_CLOSE);
    }
    return channel;
  }

  private static StorageException describeFailure(IOException failure) {
    return new StorageException(
        "Recovery from a damaged checkpoint cannot use a temporary file in java.io.tmpdir=%s: %s"
            .formatted(System.getProperty("java.io.tmpdir"), failure),
        true,
        failure);
  }
}
