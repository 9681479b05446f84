package io.tablelog.conformance;

import io.tablelog.core.runtime.Listings;
import io.tablelog.storage.LocalObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.testing.ObjectText;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.util.ByteBuffers;

/** Searches the keys and the decompressed content of all objects in a directory. */
final class StoredValues {
  private static final String AVRO_MAGIC = "Obj\1";

  private StoredValues() {}

  /** Returns the keys of the objects that hold {@code value}. Objects may vanish meanwhile. */
  static List<String> findKeys(Path directory, String value) {
    List<String> keys = new ArrayList<>();
    try (ObjectStore store = new LocalObjectStore(directory)) {
      Listings.visitRange(
              store, "", "", null, page -> page.forEach(object -> keys.add(object.key())))
          .join();
      return keys.stream()
          .filter(
              key ->
                  key.contains(value)
                      || store
                          .getObject(key)
                          .join()
                          .filter(object -> decodeObject(object.bytes()).contains(value))
                          .isPresent())
          .toList();
    }
  }

  private static String decodeObject(byte[] bytes) {
    String text = ObjectText.decodeObject(bytes);
    return text.startsWith(AVRO_MAGIC) ? text + decodeAvroBlocks(bytes) : text;
  }

  private static String decodeAvroBlocks(byte[] bytes) {
    StringBuilder text = new StringBuilder();
    try (DataFileStream<Object> blocks =
        new DataFileStream<>(new ByteArrayInputStream(bytes), new GenericDatumReader<>())) {
      while (blocks.hasNext()) {
        text.append(ObjectText.toText(ByteBuffers.toByteArray(blocks.nextBlock())));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }
}
