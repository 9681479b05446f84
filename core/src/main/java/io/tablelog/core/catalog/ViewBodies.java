package io.tablelog.core.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tablelog.core.format.CatalogObject;
import io.tablelog.core.format.ViewEntry;
import io.tablelog.storage.ObjectStore;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the text of views outside the catalog's state, which every process holds in memory.
 * Thread-safe.
 */
public final class ViewBodies {
  /** Views stay in the state up to this total, because release 0.2.0 reads only those. */
  private static final int MAX_INLINE_BYTE_COUNT = 4 << 20;

  /** No engine runs a view of this dialect, and the errors of release 0.2.0 print it. */
  private static final String PLACEHOLDER = "unknown-until-tablelog-is-upgraded";

  private final ObjectStore store;

  ViewBodies(ObjectStore store) {
    this.store = store;
  }

  /** Yields {@code entry}, which is from the catalog's state, with its text. */
  public CompletableFuture<ViewEntry> loadView(ViewEntry entry) {
    if (entry.getBodyDigest().isEmpty()) {
      return completedFuture(entry);
    }
    String key = getKey(entry.getBodyDigest());
    String location = store.getLocation(key);
    return store
        .getObject(key)
        .thenApply(
            found ->
                found.orElseThrow(() -> CatalogFile.createDamageException(location, "is missing")))
        .thenApply(
            object ->
                CatalogFile.decodeBytes(location, object.bytes())
                    .body()
                    .getRecords(0)
                    .getPutView()
                    .toBuilder()
                    .setName(entry.getName())
                    .setId(entry.getId())
                    .build());
  }

  /** Yields the entry that stands for {@code view} in a successor of {@code state}. */
  CompletableFuture<ViewEntry> storeView(CatalogState state, ViewEntry view) {
    long inlineByteCount = state.listViews().stream().mapToLong(ViewEntry::getSerializedSize).sum();
    if (!view.getBodyDigest().isEmpty()
        || inlineByteCount + view.getSerializedSize() <= MAX_INLINE_BYTE_COUNT) {
      return completedFuture(view);
    }
    CatalogObject.Builder body = CatalogObject.newBuilder();
    body.addRecordsBuilder().setPutView(view.toBuilder().clearName().clearId());
    byte[] bytes = CatalogFile.encodeBody(body.build());
    ByteString digest = ByteString.copyFrom(Hashing.sha256().hashBytes(bytes).asBytes());
    return store
        .createIfAbsent(getKey(digest), bytes)
        .thenApply(
            unused ->
                view.toBuilder()
                    .setBodyDigest(digest)
                    .setDialect(PLACEHOLDER)
                    .setSql(PLACEHOLDER)
                    .putAllProperties(Maps.transformValues(view.getPropertiesMap(), value -> ""))
                    .build());
  }

  private static String getKey(ByteString digest) {
    return "views/" + HexFormat.of().formatHex(digest.toByteArray());
  }
}
