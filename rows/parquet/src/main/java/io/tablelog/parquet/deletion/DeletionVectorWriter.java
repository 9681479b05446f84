package io.tablelog.parquet.deletion;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.tablelog.client.internal.support.ExternalStores;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/** Writes the deletion vectors of many files to few Puffin objects. Not thread-safe. */
public final class DeletionVectorWriter {
  private static final JsonFactory JSON = new JsonFactory();
  private static final byte[] MAGIC = {'P', 'F', 'A', '1'};
  private static final int TARGET_BYTE_COUNT = 4 << 20;

  /** Writing a smaller part again costs less than its log entries and its readers' requests. */
  private static final int MIN_KEPT_BYTE_COUNT = 2048;

  /** The id of Iceberg's metadata column {@code _pos}. */
  private static final int POSITION_FIELD_ID = 2147483645;

  private final ObjectStore store;
  private final Supplier<String> allocatePath;
  private final ByteArrayOutputStream content = new ByteArrayOutputStream();
  private final List<Blob> blobs = new ArrayList<>();
  private final List<CompletableFuture<Void>> uploads = new ArrayList<>();

  private record Blob(String dataFileLocation, DeletionVector.Part part) {}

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
    return addPart(file, 0, positions, deletionTimeMs);
  }

  /** A vector that was added, and its content. */
  public record ExtendedVector(DeletionVector vector, DeletedPositions positions) {}

  /**
   * Like {@link #addVector}, but keeps the parts that {@link #countKeptParts} selects.
   *
   * @param current the content of the file's vector
   * @param additional positions that {@code current} lacks
   */
  public ExtendedVector extendVector(
      DataFile file, DeletedPositions current, RoaringBitmap additional, long deletionTimeMs) {
    checkState(
        current.parts().equals(file.listVectorParts())
            && current.bitmaps().stream()
                .noneMatch(part -> RoaringBitmap.intersects(part, additional)),
        "current is not the vector of %s, or has one of the additional positions",
        file);
    int keptCount = countKeptParts(file, additional.getLongCardinality());
    List<RoaringBitmap> bitmaps = new ArrayList<>(current.bitmaps());
    RoaringBitmap newest = additional;
    while (bitmaps.size() > keptCount) {
      newest = RoaringBitmap.or(newest, bitmaps.remove(bitmaps.size() - 1));
    }
    DeletionVector vector = addPart(file, keptCount, newest, deletionTimeMs);
    bitmaps.add(newest);
    return new ExtendedVector(vector, new DeletedPositions(vector.listParts(), bitmaps));
  }

  /**
   * Returns how many parts of the vector of {@code file} are too large to be written again with
   * {@code additionalCount} positions. The sizes of the parts form a geometric series from all
   * positions down to the additional ones, so the amortized cost of a position is the fourth root
   * of that ratio.
   */
  public static int countKeptParts(DataFile file, long additionalCount) {
    List<DeletionVector.Part> parts = file.listVectorParts();
    double totalCount = (double) file.getDeletedRowCount() + additionalCount;
    double ratio = Math.pow(totalCount / additionalCount, 1.0 / DeletionVector.MAX_PART_COUNT);
    int keptCount = parts.size();
    long newestCount = additionalCount;
    while (keptCount > 0
        && (keptCount == DeletionVector.MAX_PART_COUNT
            || parts.get(keptCount - 1).byteCount() < MIN_KEPT_BYTE_COUNT
            || newestCount > totalCount / Math.pow(ratio, keptCount))) {
      newestCount += parts.get(--keptCount).cardinality();
    }
    return keptCount;
  }

  /**
   * Returns the vector of {@code file} with its first {@code keptCount} parts and with {@code
   * part}, which has the positions of the other parts and none of the kept ones.
   */
  public static DeletionVector createVector(
      DataFile file, int keptCount, DeletionVector.Part part, long deletionTimeMs) {
    Optional<DeletionVector> current = file.findDeletionVector();
    List<DeletionVector.Part> keptParts =
        current.map(DeletionVector::listParts).orElse(List.of()).subList(0, keptCount);
    long cardinality = part.cardinality();
    for (DeletionVector.Part kept : keptParts) {
      cardinality += kept.cardinality();
    }
    return new DeletionVector(
        part.path(),
        part.offset(),
        part.byteCount(),
        cardinality,
        Math.min(
            current.map(DeletionVector::oldestDeletionTimeMs).orElse(deletionTimeMs),
            deletionTimeMs),
        keptParts);
  }

  /** Like {@link #createVector}, for a new part with {@code positions}. */
  public DeletionVector addPart(
      DataFile file, int keptCount, RoaringBitmap positions, long deletionTimeMs) {
    checkArgument(
        !positions.isEmpty()
            && Integer.toUnsignedLong(positions.last()) < file.getPhysicalRowCount(),
        "The deleted positions of %s are empty or exceed its rows",
        file);
    if (blobs.isEmpty()) {
      content.writeBytes(MAGIC);
    }
    byte[] blob = DeletionVectorCodec.encodeBlob(positions);
    DeletionVector.Part part =
        new DeletionVector.Part(
            blobs.isEmpty() ? allocatePath.get() : blobs.get(0).part().path(),
            content.size(),
            blob.length,
            positions.getLongCardinality());
    DeletionVector vector = createVector(file, keptCount, part, deletionTimeMs);
    blobs.add(new Blob(getLocation(store, file), part));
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

  static String getLocation(ObjectStore tableStore, DataFile file) {
    String path = file.getPhysicalPath();
    return ExternalStores.isAbsolute(path) ? path : tableStore.getLocation(path);
  }

  private void uploadObject() {
    byte[] footer = encodeFooter();
    content.writeBytes(MAGIC);
    content.writeBytes(footer);
    // The footer's length is followed by four bytes of flags, of which none is set.
    content.writeBytes(
        ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putInt(footer.length).array());
    content.writeBytes(MAGIC);
    uploads.add(store.putObject(blobs.get(0).part().path(), content.toByteArray()));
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
    json.writeNumberField("offset", blob.part().offset());
    json.writeNumberField("length", blob.part().byteCount());
    json.writeObjectFieldStart("properties");
    json.writeStringField("referenced-data-file", blob.dataFileLocation());
    json.writeStringField("cardinality", Long.toString(blob.part().cardinality()));
    json.writeEndObject();
    json.writeEndObject();
  }
}
