package io.tablelog.data;

import static io.tablelog.data.engine.Sql.quoteText;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Table;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Comparisons in row changes whose operands have different types. */
class ImplicitCastTest extends WarehouseTest {
  private Table table;
  private String keyFile;

  @BeforeEach
  void createRows() throws IOException {
    table =
        createTable(
            "n int, id bigint, zip string, seen_text string, seen timestamp, seen_ntz timestamp_ntz, f float, wide decimal(38, 2), ids list<bigint>, zips list<string>");
    appendFile(
        table,
        writeFile(
            "rows.csv",
            """
            n,id,zip,seen_text,seen,seen_ntz,f,wide,ids,zips
            1,9007199254740992,1234,2024-01-01,2024-01-01T00:00:00,2024-01-01T00:00:00,0.1,1.01,[9007199254740992],"[""1234""]"
            2,9007199254740993,01234,2024-01-01 10:00,2024-01-02T00:00:00,2024-01-02T00:00:00,16777216,2,[9007199254740993],"[""01234""]"
            """));
    keyFile = quoteText(writeFile("keys.csv", "k,z\n1,1234\n2,01234\n").toString());
  }

  @Test
  void refusesComparisonWhoseCastChangesAnOperand() {
    String conditions =
        """
        id IN (9007199254740992, 1e3)
        id = 9007199254740992e0
        id <= 9007199254740992e0
        id IN ('9007199254740992', 1e3)
        id IN [9007199254740992, 1e3]
        id = ANY ([9007199254740992, 1e3])
        id + 0 = 9007199254740992e0
        nullif(id, 9007199254740992e0) IS NULL
        list_contains(ids, 9007199254740992e0)
        ids = [9007199254740992e0]
        {a: id} = {a: 9007199254740992e0}
        trim(zip) = 1234
        coalesce(zip, '') IN (1234, 5)
        CASE trim(zip) WHEN 1234 THEN true ELSE false END
        len(list_filter(zips, lambda z: z = 1234)) > 0
        n IN (SELECT k FROM $file WHERE z = 1234)
        n IN (WITH c AS (FROM $file) SELECT k FROM c WHERE c.z = 1234)
        n + 0 = '1.4'
        n = trim(' 1.4')
        seen_text = DATE '2024-01-01'
        seen = '2024-01-01 00:00:00.0000005'
        seen_ntz >= '2024-01-01 00:00:00.0000005'
        seen::DATE = '2024-01-01 12:00'
        seen_ntz = '2024-01-01 00:00:00 +0200'
        seen_ntz <= '2024-01-01 10:00:00 PM'
        len(zips.list_filter(lambda z: z = 1234)) > 0
        ids.list_contains('1.5')
        n.nullif('1.4') IS NULL
        MAP {seen::DATE: 1}['2024-01-01 10:00'] = 1
        len(element_at(MAP {n: 1}, '1.4')) = 1
        map_contains_value(MAP {'a': n}, '1.4')
        len(list_filter(zips, lambda z, i: z = i)) > 0
        list_reduce(zips, lambda a, b: if(b = 1234, a, b)) = ''
        [n] = '[1.4]'
        {a: MAP {'k': n}} = '{a: {k=1.4}}'
        n IN (SELECT k FROM $file JOIN (SELECT 1234 AS z) USING (Z))
        n IN (SELECT k FROM (SELECT 1234 AS z) NATURAL JOIN $file)
        n IN (SELECT k FROM $file a SEMI JOIN (SELECT 1234 AS z) b ON a.z = b.z)
        n IN (SELECT k FROM $file a ANTI JOIN (SELECT 1234 AS z) b ON a.z = b.z JOIN range(1) ON true)
        zip COLLATE NOCASE = 1234
        struct_extract({z: zip}, 'z') = 1234
        f = 16777217
        f NOT IN (0.1, 1e3)
        wide IN (SELECT 1.005)
        (wide, 1) = (1.005, 1)
        """;
    SoftAssertions.assertSoftly(
        softly ->
            conditions
                .lines()
                .forEach(
                    condition ->
                        softly
                            .assertThatCode(() -> assignValue("n", "n", condition))
                            .as(condition)
                            .hasMessageContaining("is compared with")));
  }

  @Test
  void refusesComparisonInAssignment() {
    SoftAssertions.assertSoftly(
        softly ->
            softly
                .assertThatCode(() -> assignValue("n", "if(zip = 1234, 0, n)", "true"))
                .hasMessageContaining("is compared with"));
  }

  @Test
  void acceptsComparisonWhoseCastsChangeNothing() {
    List<String> conditions =
        """
        id IN (9007199254740992, 1000)
        id > 1e3 AND id < 1e300 AND n IN (1, 1e18)
        id = 9007199254740992e0::BIGINT
        n = 1 AND hash(id) < 2 ^ 65 - 2 ^ 64
        n / 2 = 0.5 AND id <> f
        trim(zip) = '1234'
        zip::INT = 1234 AND zip LIKE '1%' AND contains(zip, '2')
        len(list_filter(zips, lambda n: n = '1234')) > 0
        list_contains(ids, 9007199254740992) AND ids <> []
        n IN (SELECT k FROM $file WHERE z = '1234')
        n IN (SELECT k FROM $file a WHERE k < (SELECT max(k) FROM $file b WHERE b.z <> a.z))
        n IN (SELECT min(k) FROM $file HAVING count(*) = 2)
        seen = '2024-01-01 00:00:00.000000000'
        seen_ntz = '2024-01-01 00:00:00 +0000' AND seen_ntz = '2024-01-01 00:00:00 UTC'
        seen BETWEEN '2024-01-01' AND '2024-01-01 23:59:59.999999999'
        seen::DATE <= '2024-01-01 23:59:59' AND seen_ntz::DATE = seen
        n = 1 AND (seen::DATE = strftime(current_date, '%Y-%m-%d') OR true)
        f IN (0.1, 100000010) AND f > 1e-3 AND f < 999999999
        wide IN (1.005, 1.01) AND wide IN (SELECT 1.010)
        zips.list_contains('1234') AND main.list_contains(zips, '1234') AND zips['1'] = zip
        MAP {seen::DATE: 1}['2024-01-01'] = 1 AND {a: n}['a'] = 1 AND zip[1] = '1'
        [n] = '[1]' AND {a: zip} = '{a: 1234}' AND len(list_filter(ids, lambda x, i: i = 1)) = 1
        list_reduce(zips, lambda best, z: if(best > len(z), best, len(z)), 0) = 4
        n IN (SELECT k FROM $file JOIN (SELECT '1234' AS z, 1.0 AS k) USING (z, k))
        n IN (SELECT k FROM $file NATURAL JOIN (SELECT 1 AS k, 5 AS other))
        n IN (SELECT k FROM $file a ANTI JOIN (SELECT '01234' AS z) b ON a.z = b.z)
        n IN (SELECT k FROM $file a, LATERAL (SELECT a.k AS j) b WHERE j = 1)
        (n, zip) IN ((1, '1234'), (3, NULL))
        """
            .lines()
            .toList();
    for (int index = 0; index < conditions.size(); index++) {
      assignValue("seen_text", "'" + index + "'", conditions.get(index));
      assertThat(queryRows("SELECT n FROM t WHERE seen_text = '" + index + "'"))
          .as(conditions.get(index))
          .containsExactly(List.of(1));
    }
  }

  private void assignValue(String column, String value, String condition) {
    engine
        .updateRows(table, Map.of(column, value), condition.replace("$file", keyFile))
        .commitWithoutBatchId();
  }
}
