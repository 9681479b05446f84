package io.tablelog.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the engines on seeded tables and queries. The properties {@code conformance.firstSeed}
 * and {@code conformance.seedCount} choose the seeds.
 */
@ExtendWith(Engines.Resolver.class)
@Tag("slow")
class GeneratedQueriesTest {
  private static final int QUERY_COUNT = 30;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("conformance.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("conformance.seedCount", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void returnsEqualResults(long seed, Engines engines) throws Exception {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    Table table =
        engines.createTable(
            "id int, "
                + SampleValues.formatColumns(SampleValues.SCALARS.keySet())
                + ", hour int, day date",
            Stream.of("hour", "day").filter(name -> random.nextBoolean()).toArray(String[]::new));
    QueryGenerator generator =
        new QueryGenerator(random, table.getName(), Engines.getColumns(table));
    engines.assertRows(table, appendBatches(engines, table, generator));

    for (int index = 0; index < QUERY_COUNT; index++) {
      QueryGenerator.Query query = generator.drawQuery();
      SqlReader reader = index % 10 == 0 ? engines.commandLine : engines.javaApi;
      assertThat(runQuery(reader, query))
          .as("seed %s, %s: %s", seed, reader, query.sql())
          .isEqualTo(runQuery(engines.spark, query));

      QueryGenerator.Filter filter = generator.drawFilter();
      if (filter.expression().isPresent()) {
        String sql = "SELECT * FROM " + table.getName() + " WHERE " + filter.sql();
        assertThat(Rows.formatRows(engines.iceberg.readRows(table, filter.expression().get())))
            .as("seed %s, Iceberg: %s", seed, sql)
            .containsExactlyInAnyOrderElementsOf(
                Rows.formatRows(engines.javaApi.runQuery(sql, generator.columns())));
      }
    }
  }

  /** Appends few rows at a time, so that the files' bounds differ. Returns all rows. */
  private static List<List<Object>> appendBatches(
      Engines engines, Table table, QueryGenerator generator) throws Exception {
    List<TableWriter> writers = new ArrayList<>(engines.writers);
    writers.add(engines::importRows);
    List<Field> columns = generator.columns();
    List<List<Object>> rows = new ArrayList<>();
    for (int remaining = 1 + generator.random().nextInt(4); remaining > 0; remaining--) {
      List<List<Object>> batch =
          IntStream.rangeClosed(rows.size(), rows.size() + generator.random().nextInt(8))
              .mapToObj(
                  id ->
                      Rows.mapFields(
                          columns,
                          index ->
                              index == 0
                                  ? id
                                  : generator.drawItem(
                                      SampleValues.listValues(columns.get(index).type()))))
              .toList();
      generator.drawItem(writers).appendRows(table, batch);
      rows.addAll(batch);
    }
    return rows;
  }

  /** SQL lets an aggregate or a sort return either of the two equal zeros. */
  private static List<String> runQuery(SqlReader reader, QueryGenerator.Query query) {
    return Rows.formatRows(reader.runQuery(query.sql(), query.resultColumns())).stream()
        .map(row -> row.replaceAll("-(0\\.0[,\\]])", "$1"))
        .toList();
  }
}
