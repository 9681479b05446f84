package io.tablelog.spark.statement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.apache.spark.sql.catalyst.analysis.UnresolvedFunction;
import org.apache.spark.sql.classic.ColumnNodeToExpressionConverter$;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.Test;

class GeneratedSeedsTest {
  @Test
  void acceptsEveryResultOfNextLong() {
    Random random = new Random(1);
    for (int index = 0; index < 1000; index++) {
      assertThat(GeneratedSeeds.mayBeGenerated(createCall(random.nextLong()))).isTrue();
    }
    assertThat(GeneratedSeeds.mayBeGenerated(createCall(Long.MAX_VALUE))).isFalse();
  }

  private static UnresolvedFunction createCall(long seed) {
    return (UnresolvedFunction)
        ColumnNodeToExpressionConverter$.MODULE$.apply(functions.uuid(functions.lit(seed)).node());
  }
}
