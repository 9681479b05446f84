package io.tablelog.client.internal.sequencing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.storage.MemoryObjectStore;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;

final class BatchLeasesTest {
  // These writer ids share a slot.
  private static final BatchId REFUSED = BatchId.of("tagger", 1);
  private static final BatchId VALID = BatchId.of("stream-201", 1);

  @Test
  void closesTheLeaseOfAnIsolatedWriterOnlyForItsOwnRerun() {
    try (Catalog catalog =
        Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build()) {
      Table table = catalog.createTable("t", TableDefinition.parseText("id int"));
      TableSession session = table.getAsync().getSession();
      BatchLeases leases = new BatchLeases(table.getAsync()::createRotatingLease);
      BatchLeases otherProcess = new BatchLeases(table.getAsync()::createRotatingLease);
      long sharedId = leases.getChangeLease(VALID).acquireLease().join().getId();
      leases.isolateWriter(VALID);
      long ownId = leases.getChangeLease(VALID).acquireLease().join().getId();

      otherProcess.closeOtherLeases(REFUSED, session).join();
      assertThat(table.getLeases())
          .extracting(LeaseInfo::id)
          .contains(ownId)
          .doesNotContain(sharedId);

      otherProcess.closeOtherLeases(VALID, session).join();
      assertThat(table.getLeases()).extracting(LeaseInfo::id).doesNotContain(ownId);
    }
  }
}
