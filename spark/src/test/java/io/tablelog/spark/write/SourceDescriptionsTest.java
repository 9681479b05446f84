package io.tablelog.spark.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.spark.Partition;
import org.apache.spark.sql.execution.datasources.LogicalRelation$;
import org.apache.spark.sql.execution.datasources.jdbc.JDBCOptions;
import org.apache.spark.sql.execution.datasources.jdbc.JDBCRelation;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.collection.immutable.Map$;
import scala.collection.immutable.Map.Map3;

class SourceDescriptionsTest {
  @ParameterizedTest
  @CsvSource({"dbtable, users, orders", "query, TABLE users, TABLE orders"})
  void identifiesJdbcInputByItsTableOrQuery(String option, String value, String otherValue) {
    assertThat(describeJdbcInput("jdbc:test://primary/shop", option, value))
        .isEqualTo(describeJdbcInput("jdbc:test://replica/shop", option, value))
        .isNotEqualTo(describeJdbcInput("jdbc:test://primary/shop", option, otherValue));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:test:%2$s",
        "jdbc:postgresql://%1$s:5432/%2$s?password=%1$s",
        "jdbc:mysql://user:%1$s@%1$s,standby/%2$s",
        "jdbc:sqlserver://%1$s:1433;password=%1$s;databaseName=%2$s",
        "jdbc:oracle:thin:user/%1$s@%1$s:1521:%2$s",
        "jdbc:oracle:thin:@(DESCRIPTION=(ADDRESS=(HOST=%1$s))(CONNECT_DATA=(SERVICE_NAME=%2$s)))"
      })
  void identifiesDatabaseWithoutHostOrCredentials(String url) {
    assertThat(describeJdbcInput(url.formatted("primary", "shop"), "dbtable", "users"))
        .isEqualTo(describeJdbcInput(url.formatted("replica", "shop"), "dbtable", "users"))
        .isNotEqualTo(describeJdbcInput(url.formatted("primary", "forum"), "dbtable", "users"));
  }

  private static String describeJdbcInput(String url, String option, String value) {
    // Spark does not instantiate a driver class of the bootstrap class loader.
    var options =
        new JDBCOptions(new Map3<>("url", url, "driver", "java.lang.Object", option, value));
    var relation =
        new JDBCRelation(new StructType(), new Partition[0], options, Map$.MODULE$.empty(), null);
    return SourceDescriptions.describeStaticInput(
        LogicalRelation$.MODULE$.apply(relation, /* isStreaming= */ false));
  }
}
