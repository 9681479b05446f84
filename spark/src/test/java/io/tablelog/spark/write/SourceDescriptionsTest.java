package io.tablelog.spark.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.testing.KnownBugs;
import org.apache.spark.Partition;
import org.apache.spark.sql.execution.datasources.LogicalRelation$;
import org.apache.spark.sql.execution.datasources.jdbc.JDBCOptions;
import org.apache.spark.sql.execution.datasources.jdbc.JDBCRelation;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import scala.collection.immutable.Map$;
import scala.collection.immutable.Map.Map3;

class SourceDescriptionsTest {
  @ParameterizedTest
  @CsvSource({"dbtable, users, orders", "query, TABLE users, TABLE orders"})
  void identifiesJdbcInputByItsTableOrQuery(String option, String value, String otherValue) {
    assertThat(describeJdbcInput("jdbc:test:primary", option, value))
        .isEqualTo(describeJdbcInput("jdbc:test:replica", option, value))
        .isNotEqualTo(describeJdbcInput("jdbc:test:primary", option, otherValue));
  }

  @Test
  void distinguishesJdbcInputsOfTwoDatabases() throws Exception {
    String first = describeJdbcInput("jdbc:test:shop", "dbtable", "users");
    String second = describeJdbcInput("jdbc:test:forum", "dbtable", "users");

    KnownBugs.expectFailure(
        "spark-distinct-static-inputs-share-fingerprint",
        () -> assertThat(first).isNotEqualTo(second));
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
