package io.tablelog.bench.peers;

import com.google.common.collect.AbstractIterator;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ListPage;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StoredObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the peers the same S3 client that Tablelog uses, with retries. Locations have the form
 * {@code s3://warehouse/KEY}.
 */
final class BlockingStore {
  static final String ROOT = "s3://warehouse/";

  private static final int MAX_ATTEMPTS = 10;
  private static final int MULTIPART_BYTE_COUNT = 16 << 20;

  private final ObjectStore store;

  BlockingStore(ObjectStore store) {
    this.store = store;
  }

  Optional<byte[]> readObject(String location) {
    return retryCall(() -> store.getObject(getKey(location))).map(StoredObject::bytes);
  }

  byte[] readRange(String location, long offset, int length) {
    return retryCall(() -> store.getRange(getKey(location), offset, length));
  }

  Optional<ObjectInfo> findObject(String location) {
    return retryCall(() -> store.headObject(getKey(location)));
  }

  void writeObject(String location, byte[] bytes) throws IOException {
    if (bytes.length < MULTIPART_BYTE_COUNT) {
      retryCall(() -> store.putObject(getKey(location), bytes));
      return;
    }
    Path file = Files.write(Files.createTempFile("tablelog-peer", null), bytes);
    try {
      retryCall(() -> store.uploadFile(getKey(location), file));
    } finally {
      Files.delete(file);
    }
  }

  /** Returns whether this call created the object. */
  boolean createIfAbsent(String location, byte[] bytes) {
    boolean mayHaveCreated = false;
    while (true) {
      CreateResult result = retryCall(() -> store.createIfAbsent(getKey(location), bytes));
      if (result != CreateResult.UNKNOWN) {
        return result == CreateResult.CREATED
            || (mayHaveCreated && Arrays.equals(bytes, readObject(location).orElseThrow()));
      }
      mayHaveCreated = true;
    }
  }

  void deleteObject(String location) {
    retryCall(() -> store.deleteObjects(List.of(getKey(location))));
  }

  /** Lists the directory of {@code firstLocation} from that name on, one page at a time. */
  Iterator<ObjectInfo> listFrom(String firstLocation) {
    String firstKey = getKey(firstLocation);
    String directory = firstKey.substring(0, firstKey.lastIndexOf('/') + 1);
    return new AbstractIterator<>() {
      private ListPage page = listPage(firstKey.substring(0, firstKey.length() - 1));
      private int nextIndex;

      private ListPage listPage(String startAfter) {
        return retryCall(() -> store.listObjects(directory, startAfter));
      }

      @Override
      protected @Nullable ObjectInfo computeNext() {
        while (nextIndex < page.objects().size() || page.truncated()) {
          if (nextIndex == page.objects().size()) {
            page = listPage(page.objects().get(nextIndex - 1).key());
            nextIndex = 0;
          } else if (page.objects().get(nextIndex++).key().compareTo(firstKey) >= 0) {
            return page.objects().get(nextIndex - 1);
          }
        }
        return endOfData();
      }
    };
  }

  private static String getKey(String location) {
    return location.substring(ROOT.length());
  }

  private static <T> T retryCall(Supplier<CompletableFuture<T>> call) {
    for (int attempt = 1; ; attempt++) {
      try {
        return call.get().get();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("Interrupted while waiting for storage", e);
      } catch (ExecutionException e) {
        if (attempt == MAX_ATTEMPTS) {
          throw new IllegalStateException("A storage request failed " + MAX_ATTEMPTS + " times", e);
        }
      }
    }
  }
}
