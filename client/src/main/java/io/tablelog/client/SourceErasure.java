package io.tablelog.client;

import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Erases what only Tablelog may change in an adopted source. Internal to Tablelog's modules. */
public final class SourceErasure {
  private static final int CONCURRENCY = 64;

  private SourceErasure() {}

  /**
   * Empties the commit files below a Delta source's fence, whose statistics hold values. An empty
   * file still occupies its version. The other unlisted objects go to {@code visitor}.
   */
  public static void eraseCommitFiles(Catalog catalog, String name, Consumer<String> visitor) {
    List<String> locations = new ArrayList<>();
    catalog.visitSourceFiles(name, visitor, locations::add);
    try (ExternalStores stores = catalog.openExternalStores()) {
      Blocking.awaitResult(
          Failures.callTranslated(
              () ->
                  Futures.mapConcurrently(
                      locations,
                      CONCURRENCY,
                      location -> {
                        ExternalStores.WritableFile file = stores.resolveForWrite(location);
                        return file.store()
                            .putObject(file.key(), new byte[0])
                            .thenApply(unused -> location);
                      })));
    }
  }
}
