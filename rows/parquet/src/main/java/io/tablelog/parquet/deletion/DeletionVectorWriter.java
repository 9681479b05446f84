package io.tablelog.parquet.deletion;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.tablelog.client.ExternalStores;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.storage.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/** Writes the deletion vectors of many files to few Puffin objects. Not thread-safe. */
public final class DeletionVectorWriter {
  private static final JsonFactory JSON = new JsonFactory();
  private static final byte[] MAGIC = {'P', 'F', 'A', '1'};
  private static final int TARGET_BYTE_COUNT = 4 << 20;

  /** The id of Iceberg's metadata column {@code _pos}. */
  private static final int POSITION_FIELD_ID = 2147483645;

  private final ObjectStore store;
  private final Supplier<String> allocatePath;
  private final ByteArrayOutputStream content = new ByteArrayOutputStream();
  private final List<Blob> blobs = new ArrayList<>();
  private final List<CompletableFuture<Void>> uploads = new ArrayList<>();

  private record Blob(String dataFileLocation, DeletionVector vector) {}

  /** Creates a writer to a table's {@code store}, which must retry failed requests. */
  public DeletionVectorWriter(ObjectStore store, Supplier<String> allocatePath) {
    this.store = store;
    this.allocatePath = allocatePath;
  }

  /**
   * Adds a vector for {@code file}, which may be committed once {@link #uploadVectors} completes.
   *
   * @param positions all deleted rows, including those of the file's current vector
   * @param deletionTimeMs when the additional rows were deleted; the current vector's time is kept
   *     if it is earlier
   */
  public DeletionVector addVector(DataFile file, RoaringBitmap positions, long deletionTimeMs) {
    checkArgument(
        !positions.isEmpty()
            && Integer.toUnsignedLong(positions.last()) < file.getPhysicalRowCount(),
        "The deleted positions of %s are empty or exceed its rows",
        file);
    if (blobs.isEmpty()) {
      content.writeBytes(MAGIC);
    }
    byte[] blob = DeletionVectorCodec.encodeBlob(positions);
    DeletionVector vector =
        new DeletionVector(
            blobs.isEmpty() ? allocatePath.get() : blobs.get(0).vector().path(),
            content.size(),
            blob.length,
            positions.getLongCardinality(),
            file.getAttributes()
                .deletionVector()
                .map(current -> Math.min(current.oldestDeletionTimeMs(), deletionTimeMs))
                .orElse(deletionTimeMs));
    String path = file.getPhysicalPath();
    blobs.add(new Blob(ExternalStores.isAbsolute(path) ? path : store.getLocation(path), vector));
    content.writeBytes(blob);
    if (content.size() >= TARGET_BYTE_COUNT) {
      uploadObject();
    }
    return vector;
  }

  /** Uploads the vectors that were added so far. Later ones go to another object. */
  public CompletableFuture<Void> uploadVectors() {
    if (!blobs.isEmpty()) {
      uploadObject();
    }
    return CompletableFuture.allOf(uploads.toArray(CompletableFuture<?>[]::new));
  }

  private void uploadObject() {
    byte[] footer = encodeFooter();
    content.writeBytes(MAGIC);
    content.writeBytes(footer);
    // The footer's length is followed by four bytes of flags, of which none is set.
    content.writeBytes(
        ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putInt(footer.length).array());
    content.writeBytes(MAGIC);
    uploads.add(store.putObject(blobs.get(0).vector().path(), content.toByteArray()));
    content.reset();
    blobs.clear();
  }

  private byte[] encodeFooter() {
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(footer)) {
      json.writeStartObject();
      json.writeArrayFieldStart("blobs");
      for (Blob blob : blobs) {
        writeMetadata(blob, json);
      }
      json.writeEndArray();
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return footer.toByteArray();
  }

  private static void writeMetadata(Blob blob, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("type", "deletion-vector-v1");
    json.writeFieldName("fields");
    json.writeArray(new int[] {POSITION_FIELD_ID}, 0, 1);
    json.writeNumberField("snapshot-id", -1);
    json.writeNumberField("sequence-number", -1);
    json.writeNumberField("offset", blob.vector().offset());
    json.writeNumberField("length", blob.vector().byteCount());
    json.writeObjectFieldStart("properties");
    json.writeStringField("referenced-data-file", blob.dataFileLocation());
    json.writeStringField("cardinality", Long.toString(blob.vector().cardinality()));
    json.writeEndObject();
    json.writeEndObject();
  }
}
