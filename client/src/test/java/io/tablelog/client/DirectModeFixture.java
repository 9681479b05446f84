package io.tablelog.client;

import io.tablelog.storage.MemoryObjectStore;
import java.time.InstantSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** A catalog on a memory store, with the empty table "tags". */
@Timeout(120)
abstract class DirectModeFixture {
  final MemoryObjectStore store = new MemoryObjectStore(InstantSource.system());
  final Catalog catalog = Catalog.builder().setObjectStore(store).build();
  final Table table = catalog.createTable("tags", TestFiles.DEFINITION);

  @AfterEach
  final void closeCatalog() {
    catalog.close();
  }
}
