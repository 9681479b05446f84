package io.tablelog.promisecheck.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.TablelogException;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.StorageException;
import org.junit.jupiter.api.Test;

class ConversionsTest {
  @Test
  void recognizesAMissingFileFromTheStoreAndFromTheClient() {
    ObjectNotFoundException missing = new ObjectNotFoundException("data/a.parquet");

    assertThat(Conversions.toResponse(missing).outcome()).isEqualTo(Outcome.FILE_MISSING);
    assertThat(Conversions.toResponse(new TablelogException("read failed", missing)).outcome())
        .isEqualTo(Outcome.FILE_MISSING);
  }

  @Test
  void reportsAnotherPermanentStorageFailureAsUnexpected() {
    StorageException denial = new StorageException("HTTP 403", /* retryable= */ false);

    assertThat(Conversions.toResponse(new TablelogException("read failed", denial)).outcome())
        .isEqualTo(Outcome.UNEXPECTED_ERROR);
  }
}
