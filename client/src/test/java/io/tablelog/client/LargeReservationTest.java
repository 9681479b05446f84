package io.tablelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.storage.MemoryObjectStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LargeReservationTest {
  @Test
  void widensOnlyTheColumnWhoseValuesExceedALogRecord() {
    List<String> keys = IntStream.range(0, 30_000).mapToObj("%0100d"::formatted).toList();
    Predicate tags = Predicates.in("tag", List.of("a", "c"));
    Predicate keyRange = Predicates.between("key", keys.get(0), Iterables.getLast(keys));
    TableDefinition definition = TableDefinition.parseText("tag string, key string", "tag");
    try (Catalog catalog =
            Catalog.builder()
                .setObjectStore(new MemoryObjectStore(InstantSource.system()))
                .build();
        Transaction transaction = catalog.createTable("t", definition).beginTransaction()) {
      Predicate predicate = Predicates.and(tags, Predicates.in("key", keys));

      transaction.reserveRows(predicate, Duration.ofSeconds(1));
      transaction.reserveRewrites(predicate, Duration.ofSeconds(1));

      assertThat(Iterables.getOnlyElement(catalog.loadTable("t").getLeases()).reservations())
          .extracting(LeaseInfo.ReservedRows::predicate)
          .hasSize(2)
          .containsOnly(Predicates.and(tags, keyRange).bindToSchema(definition.getSchema()));
    }
  }
}
