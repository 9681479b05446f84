package io.tablelog.data;

import static io.tablelog.data.engine.Sql.quoteText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.sql.SqlDialect;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Comparisons in row changes whose operands have different types. */
@Tag("slow")
class ImplicitCastTest extends WarehouseTest {
  private static final String DIALECT_HINT = "--dialect duckdb";

  private Table table;
  private String keyFile;
  private int assignmentCount;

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
        id IN [9007199254740992, 1e3]
        id = ANY ([9007199254740992, 1e3])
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
        seen_ntz = '2024-01-01 00:00:00 0200'
        seen_ntz::TIME < '10:00:00 PM'
        len(zips.list_filter(lambda z: z = 1234)) > 0
        ids.list_contains('1.5')
        n.nullif('1.4') IS NULL
        MAP {seen::DATE: 1}['2024-01-01 10:00'] = 1
        len(element_at(MAP {n: 1}, '1.4')) = 1
        map_contains_value(MAP {'a': n}, '1.4')
        len(list_filter(zips, lambda z, i: z = i)) > 0
        list_reduce(zips, lambda a, b: if(b = 1234, a, b)) = ''
        list_reduce(zips || zips, lambda a, b: if(a = 1234, 'x', b), NULL) = 'x'
        list_reduce(zips, lambda a, b: if(b = 1234, b, a), NULL) IS NOT NULL
        [n] = '[1.4]'
        {a: MAP {'k': n}} = '{a: {k=1.4}}'
        n IN (SELECT k FROM $file JOIN (SELECT 1234 AS z) USING (Z))
        n IN (SELECT k FROM (SELECT 1234 AS z) NATURAL JOIN $file)
        n IN (SELECT k FROM $file a SEMI JOIN (SELECT 1234 AS z) b ON a.z = b.z)
        n IN (SELECT k FROM $file a ANTI JOIN (SELECT 1234 AS z) b ON a.z = b.z JOIN range(1) ON true)
        zip COLLATE NOCASE = 1234
        struct_extract({z: zip}, 'z') = 1234
        n IN [9, '1.4']
        coalesce([seen_ntz], '[2025-01-15 10:00:00 PM]') IS NULL
        n IN (VALUES (9), ('1.4'))
        n = ANY (ARRAY[9, '1.4'])
        seen::DATE IN [DATE '2019-01-01', '2024-01-01 10:00:00']
        wide IN (SELECT 1.005)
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
                            .hasMessageContaining(DIALECT_HINT)));
  }

  /** Each subquery selects key 1 if {@code $value} is the string, and both keys for the number. */
  @Test
  void checksOperandsOfEveryScope() {
    String subqueries =
        """
        SELECT k FROM $file a, unnest([a.z]) u(x) JOIN (SELECT $value AS y) b ON u.x = b.y
        SELECT k FROM $file a, unnest([a.z]) u(x) JOIN (SELECT $value AS x) b USING (x)
        SELECT k FROM $file a JOIN LATERAL (SELECT $value AS z, a.k AS j) b USING (z)
        SELECT k FROM $file a, LATERAL (SELECT 1 WHERE a.z = $value)
        SELECT k FROM (SELECT k, trim(z) AS x FROM $file WHERE x = $value)
        SELECT k FROM (SELECT k, trim(z) AS x, x IN ($value, NULL) AS b FROM $file) WHERE b
        SELECT k FROM (SELECT k, max(z) AS x FROM $file GROUP BY 1 HAVING x = $value)
        SELECT k FROM (SELECT k, trim(z) AS x, count(*) FROM $file WHERE x || z[:0] = $value GROUP BY ALL)
        SELECT k FROM $file GROUP BY k, z HAVING repeat(z, count(*)) = $value
        SELECT k FROM (SELECT k, max(z) OVER w AS x FROM $file WINDOW w AS (PARTITION BY k) QUALIFY x = $value)
        SELECT k FROM $file a WHERE 0 < (SELECT count(*) FROM (SELECT $value AS y) WHERE y = a.z)
        SELECT k FROM $file a WHERE 0 < (WITH c AS (SELECT a.z AS x) SELECT count(*) FROM c WHERE x = $value)
        SELECT k FROM $file a WHERE 0 < (SELECT count(*) WHERE true IN (SELECT a.z = $value))
        SELECT k FROM (SELECT k, z, z AS z2 FROM $file) WHERE COLUMNS('z') = $value
        SELECT k FROM $file WHERE COLUMNS(lambda c: c = 'z') = $value
        SELECT k FROM (SELECT k, max(z) AS x FROM (SELECT *, 0 AS x FROM $file) GROUP BY k HAVING x = $value)
        SELECT k FROM (SELECT k, max(z) AS x FROM (SELECT *, 0 AS x FROM $file) GROUP BY ALL HAVING x = $value)
        SELECT k FROM (SELECT k, max(z) AS x FROM (SELECT *, 0 AS x, $value AS y FROM $file) GROUP BY k, y HAVING x = y)
        SELECT k FROM (SELECT k, max(z) AS x FROM (SELECT *, $value AS x FROM $file) GROUP BY k HAVING X = min(x))
        SELECT k FROM (SELECT k, count(*) AS z FROM $file GROUP BY k, z HAVING z = $value)
        SELECT k FROM (SELECT k, count(*) AS z FROM $file GROUP BY ALL HAVING z = 1 AND max(z) = $value)
        SELECT k FROM (SELECT k, count(*) AS z FROM $file GROUP BY k HAVING z = len(list_filter(list(z), lambda z: z = $value)))
        SELECT k FROM (SELECT k, max(z) AS x FROM (SELECT *, 0 AS x FROM $file) GROUP BY k HAVING x.nullif('9') = $value)
        SELECT k FROM (SELECT k, max(z) AS x FROM (SELECT *, 0 AS x FROM $file) GROUP BY k HAVING x.lower() = $value)
        SELECT k FROM (SELECT k, count(*) AS z FROM $file a GROUP BY k HAVING a.z.max() = $value AND z.min() <> '')
        SELECT k FROM $file a WHERE len(list_filter([$value], lambda x: x = a.z)) > 0
        SELECT k FROM $file a WHERE len([x FOR x IN [a.z] IF x = $value]) > 0
        SELECT k FROM $file GROUP BY k HAVING len(list_filter(list(z), lambda x: x = $value)) > 0
        SELECT k FROM (SELECT k, count(z) AS z FROM $file GROUP BY k HAVING bool_or(z = $value))
        SELECT k FROM (SELECT k, z AS q FROM $file q GROUP BY ALL HAVING q.z = $value)
        WITH c AS (FROM $file) SELECT k FROM (WITH c AS (SELECT k, z::INT AS z FROM c WHERE z = $value) FROM c)
        WITH c AS (FROM $file), d AS (FROM c WHERE z = $value) SELECT k FROM d WHERE k > 0.5
        SELECT k FROM $file PIVOT (count(*) FOR z IN ($value AS b) GROUP BY k) WHERE b > 0
        WITH RECURSIVE c AS (SELECT 0 AS k UNION SELECT a.k FROM c, $file a WHERE c.k = 0 AND z = $value) FROM c
        SELECT k FROM (SELECT k, z AS x FROM $file WHERE x = $value UNION SELECT 7, '' ORDER BY k = 1)
        SELECT k FROM $file PIVOT (bool_or(z = $value) FOR z[-1] IN ('4' AS b) GROUP BY k) WHERE b
        """;
    SoftAssertions softly = new SoftAssertions();
    for (String subquery : subqueries.lines().toList()) {
      String condition = "n IN (" + subquery + ")";
      softly
          .assertThatCode(() -> assignValue("n", "n", condition.replace("$value", "1234")))
          .as(condition)
          .hasMessageContaining(DIALECT_HINT);
    }
    setDialect(SqlDialect.DUCKDB);
    for (String subquery : subqueries.lines().toList()) {
      assertSelectsFirstRow(softly, "n IN (" + subquery.replace("$value", "'1234'") + ")");
    }
    softly.assertAll();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          wide | '1.005'
          wide | wide * 1.1
          wide | CAST(trim('1.005') AS DECIMAL(9, 2))
          wide | TRY_CAST('1.005' AS DECIMAL(9, 2))
          wide | wide::DECIMAL
          wide | wide / (n - 1)
          n | n / 2
          f | f / 0
          f | id
          ids | [1.5]
          seen | seen_ntz AT TIME ZONE concat('UTC+05:3', n)
          zip | zip::VARCHAR(2)
          zip | substring(zip, -n)
          """)
  void refusesAssignmentThatWouldChangeItsValue(String column, String value) {
    assertThatThrownBy(() -> assignValue(column, value, "true")).hasMessageContaining(DIALECT_HINT);
  }

  @Test
  void comparesAnyTypeWithEmptyKeyFile() throws IOException {
    keyFile = quoteText(writeFile("empty.csv", "k,z\n").toString());
    SoftAssertions.assertSoftly(
        softly ->
            assertSelectsFirstRow(
                softly,
                "n = 1 OR zip IN (SELECT z FROM $file) OR (seen, zip) IN (SELECT k, z FROM $file)"));
  }

  @Test
  void refusesComparisonInAssignment() {
    SoftAssertions.assertSoftly(
        softly ->
            softly
                .assertThatCode(() -> assignValue("n", "if(zip = 1234, 0, n)", "true"))
                .hasMessageContaining(DIALECT_HINT));
  }

  @Test
  void refusesTimeLiteralWhoseSuffixWouldBeDropped() {
    SoftAssertions softly = new SoftAssertions();
    for (String condition :
        List.of(
            "seen < TIMESTAMP '2024-01-01 10:00:00 PM'",
            "seen = TIMESTAMP '2024-01-01 00:00:00+02'",
            "seen_ntz = '2024-01-01 00:00:00 0200'::datetime",
            "seen_ntz < CAST('2024-01-01 10:00 pm' AS timestamp(3))",
            "seen_ntz::TIME < '10:00:00 PM UTC'",
            "seen_ntz::TIME < '10:00:00+02:00 UTC'",
            "seen_ntz::TIME::TIME_NS < TIME_NS '10:00:00 PM'",
            "seen_ntz::TIME < TIME '10:00:00 PM'")) {
      softly
          .assertThatCode(() -> assignValue("n", "n", condition))
          .as(condition)
          .hasMessageContaining(DIALECT_HINT);
    }
    for (String suffix : List.of("", " ", ".000", "Z", " Z", "+00:00", " +0000", " UTC")) {
      assertSelectsFirstRow(softly, "seen = TIMESTAMP '2024-01-01 00:00:00" + suffix + "'");
    }
    assertSelectsFirstRow(softly, "seen = TIMESTAMPTZ '2024-01-01 02:00:00+02'");
    setDialect(SqlDialect.DUCKDB);
    assertSelectsFirstRow(softly, "seen = TIMESTAMP WITH TIME ZONE '2024-01-01 01:00:00 CET'");
    assertSelectsFirstRow(softly, "n = 1 AND seen_ntz::TIME < TIME '10:00:00'");
    assertSelectsFirstRow(softly, "n = 1 AND seen_ntz::TIME < '10:00:00.5 UTC'");
    softly.assertAll();
  }

  @Test
  void refusesAssignedTextWhoseSuffixWouldBeDropped() {
    assignValue("seen_text", "'2024-01-03 10:00:00 PM'", "n = 1");

    for (String value : List.of("seen_text", "'2024-01-03 10:00:00+02'")) {
      assertThatThrownBy(() -> assignValue("seen_ntz", value, "n = 1"))
          .hasMessageContaining(DIALECT_HINT);
    }
    assignValue("seen_ntz", "seen_text", "n + 0 = 2");

    assertThat(queryRows("SELECT seen_ntz::VARCHAR FROM t ORDER BY n"))
        .containsExactly(List.of("2024-01-01 00:00:00"), List.of("2024-01-01 10:00:00"));
  }

  @ParameterizedTest
  @CsvSource({
    "date, DATE, 15/01/25, 2025-01-15",
    "timestamp_ntz, TIMESTAMP, 25-02-01 10:00:00, 2025-02-01 10:00:00",
    "timestamp_ntz, TIMESTAMP, 2025-02-01 10:00:00 PM, 2025-02-01 22:00:00",
    "timestamp, TIMESTAMPTZ, 1/2/25, 2025/2/1",
    "timestamp, TIMESTAMPTZ, 2025-07-01 12:00:00 UTC+05:30, 2025-07-01 12:00:00+05:30",
    "timestamp, TIMESTAMPTZ, 2025-07-01 12:00:00 BST, 2025-07-01 12:00:00+01",
    "timestamp, TIMESTAMPTZ, 2025-07-01 12:00:00 pst, 2025-01-01 12:00:00-0800",
    "timestamp, TIMESTAMPTZ, 2025-07-01 12:00:00 CST, 2025-07-01 12:00:00 UTC"
  })
  void refusesMisreadTimeTextInEveryCast(
      String type, String sqlType, String misreadText, String validText) throws IOException {
    Table times =
        catalog.createTable(
            "times",
            TableDefinition.parseText(
                "v $t, s struct<a int, v $t>, l list<$t>, m map<string, list<$t>>"
                    .replace("$t", type)));
    appendFile(times, writeFile("times.jsonl", "{\"v\": null}\n"));
    String assignments =
        """
        v = '$text'
        v = $type '$text'
        v = to_json('$text')
        v = coalesce(v, '$text')
        v = greatest('$text', v)
        v = if(v IS NULL, '$text', v)
        v = CASE WHEN v IS NULL THEN v ELSE '$text' END
        v = CASE WHEN v <= '$text' THEN v END
        v = CASE WHEN date_diff('hour', v, $type '$text') = 0 THEN v END
        v = '$text'::VARIANT
        s = {v: '$text'}
        s = '{"a": 1, "v": "$text"}'::JSON
        s = '{"v": "$text"}'
        l = [v, '$text']
        l = '["$text", NULL]'
        m = '{k=["$text"]}'
        """;
    SoftAssertions softly = new SoftAssertions();
    for (String assignment : assignments.replace("$type", sqlType).lines().toList()) {

      Consumer<String> assignText =
          text ->
              engine
                  .updateRows(
                      times,
                      Map.of(
                          assignment.substring(0, 1),
                          assignment.substring(4).replace("$text", text)),
                      "true")
                  .commitWithoutBatchId();
      softly
          .assertThatCode(() -> assignText.accept(misreadText))
          .as(assignment)
          .hasMessageContaining(DIALECT_HINT);
      // The standard dialect has no JSON or VARIANT, and does not parse nested values.
      if (assignment.matches("(?i).*(json|variant).*|[slm] = '.*")) {
        continue;
      }
      softly
          .assertThatCode(() -> assignText.accept(validText))
          .as(assignment)
          .doesNotThrowAnyException();
    }
    softly.assertAll();
    assertThat(
            queryRows(
                "SELECT list_distinct([v, s.v, l[1], m['k'][1]]) = [%s '%s'] FROM times"
                    .formatted(sqlType, validText)))
        .containsExactly(List.of(true));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2 OR n = 1",
        "n = 1 OR id",
        "n = 1 OR 2",
        "zip = '1234' OR '1'",
        "NOT (n <> 1 AND -2.5)"
      })
  void refusesConstantOperandThatIsNotBoolean(String condition) {
    assertThatThrownBy(() -> assignValue("n", "n", condition))
        .hasMessageContaining("expected BOOLEAN");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC+05:30", "BST"})
  void refusesMisreadZoneArgument(String zone) {
    assertThatThrownBy(() -> assignValue("n", "n", "seen < seen_ntz AT TIME ZONE '" + zone + "'"))
        .hasMessageContaining(DIALECT_HINT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "([NULL, '2024-01-01 %s']::TIMESTAMP[])[2]",
        "(ARRAY[['2024-01-01 %s']]::TIMESTAMP[1][])[1][1]",
        "('[NULL, 2024-01-01 %s]'::TIMESTAMP[])[2]",
        "({a: '1:00 PM', B: '2024-01-01 %s'}::STRUCT(b TIMESTAMP, a VARCHAR)).b"
      })
  void checksTimeSuffixInCastToNestedType(String format) {
    assertThatThrownBy(() -> assignValue("n", "n", "seen_ntz = " + format.formatted("10:00:00 PM")))
        .hasMessageContaining(DIALECT_HINT);
    setDialect(SqlDialect.DUCKDB);
    SoftAssertions.assertSoftly(
        softly -> assertSelectsFirstRow(softly, "seen_ntz = " + format.formatted("00:00:00")));
  }

  @Test
  void acceptsComparisonWhoseCastsChangeNothing() {
    List<String> conditions =
        """
        id IN (9007199254740992, 1000)
        id > 1e3 AND id < 1e300 AND n IN (1, 1e18)
        id = 9007199254740992e0::BIGINT
        trim(zip) = '1234'
        zip::INT = 1234 AND zip LIKE '1%' AND contains(zip, '2')
        list_contains(ids, 9007199254740992) AND ids <> []
        n IN (SELECT k FROM $file WHERE z = '1234')
        seen = '2024-01-01 00:00:00.000000000'
        seen_ntz = '2024-01-01 00:00:00 +0000' AND seen_ntz = '2024-01-01 00:00:00 UTC'
        seen BETWEEN '2024-01-01' AND '2024-01-01 23:59:59.999999999'
        seen::DATE <= '2024-01-01 23:59:59' AND seen_ntz::DATE = seen
        f IN (0.1, 100000010) AND f > 1e-3 AND f < 999999999
        (n, zip) IN ((1, '1234'), (3, NULL))
        n = 1 AND (1 AND id > 0) AND 1 OR (0 OR n = 7) OR 0
        id IN (9007199254740992, 1e3)
        id = 9007199254740992e0
        id <= 9007199254740992e0
        id IN ('9007199254740992', 1e3)
        id + 0 = 9007199254740992e0
        nullif(id, 9007199254740992e0) IS NULL
        list_contains(ids, 9007199254740992e0)
        n = 1 OR f = 16777217
        NOT (f NOT IN (0.1, 1e3))
        (wide, 1) <> (1.005, 1) AND wide IN (1.995, 1.01) AND wide > 1.005
        1 AND (0 OR n = 1 OR false OR NULL OR 1 = 2)
        wide / 101 = 0.01 AND round(wide / 2, 2) = 0.51 AND n / 2 = 0.5 AND n // 2 = 0
        (n, zip) IN (SELECT DISTINCT a.k, z AS y FROM $file a WHERE k < (SELECT max(k) FROM $file))
        seen = TIMESTAMP '2024-01-01 05:30:00' AT TIME ZONE 'Asia/Kolkata'
        seen + INTERVAL 1 DAY = DATE '2024-01-03' - INTERVAL '24 hours' AND seen < now() - INTERVAL (n) SECOND
        extract(day FROM seen) = 1 AND date_trunc('month', seen) = '2024-01-01' AND year(seen) = 2024
        position('1' IN zip) = 1 AND substring(zip FROM 2 FOR 2) = '23' AND left(zip, 1) || n = '11'
        zip NOT ILIKE '0%' AND zip NOT LIKE '1!%' ESCAPE '!' AND regexp_matches(zip, '^1') IS TRUE
        ('{"a": "1234"}' ->> 'a') = zip AND zips = ['1234'] AND TRY_CAST(zip || 'x' AS INT) IS NULL
        list_append(zips, 'a') = coalesce(['1234'], []) || ['a'] AND unhex(zip) = X'1234'
        """
            .lines()
            .toList();
    SoftAssertions softly = new SoftAssertions();
    conditions.forEach(condition -> assertSelectsFirstRow(softly, condition));
    softly.assertAll();
  }

  @Test
  void acceptsOtherConstructsInDuckDbDialect() {
    String conditions =
        """
        n = 1 AND hash(id) < 2 ^ 65 - 2 ^ 64
        n / 2 = 0.5 AND id <> f
        len(list_filter(zips, lambda n: n = '1234')) > 0
        n IN (SELECT k FROM $file a WHERE k < (SELECT max(k) FROM $file b WHERE b.z <> a.z))
        n IN (SELECT min(k) FROM $file HAVING count(*) = 2)
        n = 1 AND (seen::DATE = strftime(current_date, '%Y-%m-%d') OR true)
        wide IN (1.005, 1.01) AND wide IN (SELECT 1.010)
        zips.list_contains('1234') AND main.list_contains(zips, '1234') AND zips['1'] = zip
        MAP {seen::DATE: 1}['2024-01-01'] = 1 AND {a: n}['a'] = 1 AND zip[1] = '1'
        [n] = '[1]' AND {a: zip} = '{a: 1234}' AND len(list_filter(ids, lambda x, i: i = 1)) = 1
        list_reduce(zips, lambda best, z: if(best > len(z), best, len(z)), 0) = 4
        n IN (SELECT k FROM $file JOIN (SELECT '1234' AS z, 1.0 AS k) USING (z, k))
        n IN (SELECT k FROM $file NATURAL JOIN (SELECT 1 AS k, 5 AS other))
        n IN (SELECT k FROM $file a ANTI JOIN (SELECT '01234' AS z) b ON a.z = b.z)
        n IN (SELECT k FROM $file a, LATERAL (SELECT a.k AS j) b WHERE j = 1)
        n IN (SELECT k FROM (SELECT min(k) AS k, sum(z::INT) AS z FROM $file HAVING z > 5))
        n IN (SELECT k FROM $file GROUP BY k HAVING count(*) = k AND grouping(k) = 0 ORDER BY sum(k) > k)
        n IN (SELECT k FROM $file a WHERE k IN (SELECT b.k FROM $file b WHERE b.z = a.z AND a.k < 2))
        n IN (SELECT DISTINCT ON (k > 0) k FROM $file ORDER BY k > 0, k LIMIT if(1 = 1.0, 1, 2))
        n IN (SELECT k FROM $file QUALIFY row_number() OVER (ORDER BY k) = 1)
        n IN (SELECT a.k FROM $file a FULL JOIN $file b USING (k) ASOF JOIN range(2) r(i) ON k >= i WHERE k = i)
        n IN (SELECT a.k FROM $file a LEFT JOIN $file b ON a.k = b.k + 1 AND b.z IN (SELECT z FROM $file c WHERE c.k = b.k), (VALUES (1 = 1.0)) v(k2), LATERAL (SELECT a.k AS j) WHERE b.k IS NULL)
        n IN (SELECT * REPLACE (if(k = 1, 1, 7) AS k) FROM (SELECT k FROM $file) WHERE #1 > 0)
        n = 1 AND len(list_filter([], lambda x: x = 1)) = 0 AND list_filter(NULL, lambda x: x = 1) IS NULL
        len(list_filter([{a: zips}], lambda s: len(list_filter(s.a, lambda x: x = zip AND n = 1)) > 0)) > 0
        n = 1 AND list_reduce(ids, lambda a, b: if(a > b, a, b), NULL) > 0 AND (to_json({a: 1}) ->> 'a') = '1'
        n = 1 AND len(list_filter([(1, 'a')], lambda x: x[1] = 1)) = 1 AND (to_json({a: n = 1}) -> 'a') = 'true'
        (n, zip) IN (SELECT (k, z) FROM $file WHERE k = 1) AND (n, zip) IN (SELECT k, z FROM $file)
        n = 1 AND {a: n, b: zip} IN (SELECT {a: k, b: z} FROM $file)
        n IN [9, '1', '7.0', NULL] AND zip IN ['1.5', zip] AND f IN [f, '0.1']
        seen::DATE IN [DATE '2019-01-01', '2024-01-01 00:00:00']
        (n, zip) IN (VALUES (9, '1.5'), ('1.0', trim('1234')))
        coalesce(seen::DATE, '9999-12-31 23:59:59') = '2024-01-01' AND coalesce(zip, '1/2/24 1:00 PM') <> ''
        seen_ntz = strptime('01/01/24', '%d/%m/%y') AND seen > '0015-01-25' AND zip <> '15/01/25'
        seen = TIMESTAMP '2024-01-01 01:00:00' AT TIME ZONE 'CET' AND seen AT TIME ZONE 'UTC' = seen_ntz
        seen = timezone('Asia/Kolkata', TIMESTAMP '2024-01-01 05:30:00') AND timezone(seen) = 0
        n = 1 AND coalesce(ids, '[1]') = ids AND coalesce(zip, '[1.5]') = zip
        1 AND (0 OR n = 1 OR false OR NULL OR 1 = 2 OR 0::BOOLEAN) AND id
        """;
    setDialect(SqlDialect.DUCKDB);
    SoftAssertions.assertSoftly(
        softly ->
            conditions.lines().forEach(condition -> assertSelectsFirstRow(softly, condition)));
  }

  private void assertSelectsFirstRow(SoftAssertions softly, String condition) {
    assignmentCount++;
    String marker = "'" + assignmentCount + "'";
    softly
        .assertThatCode(
            () -> {
              assignValue("seen_text", marker, condition);
              assertThat(queryRows("SELECT n FROM t WHERE seen_text = " + marker))
                  .containsExactly(List.of(1));
            })
        .as(condition)
        .doesNotThrowAnyException();
  }

  private void assignValue(String column, String value, String condition) {
    engine
        .updateRows(table, Map.of(column, value), condition.replace("$file", keyFile))
        .commitWithoutBatchId();
  }
}
