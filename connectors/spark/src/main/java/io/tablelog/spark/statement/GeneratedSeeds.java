package io.tablelog.spark.statement;

import java.util.Random;
import java.util.stream.LongStream;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.functions;
import org.apache.spark.util.SparkClassUtils$;

/**
 * DataFrame functions such as rand and uuid pass a random long if their caller gives no seed, so
 * only its value can show that a seed is the caller's.
 */
final class GeneratedSeeds {
  // The linear congruential generator that the specification of Random prescribes.
  private static final long MULTIPLIER = 0x5DEECE66DL;
  private static final long INCREMENT = 0xBL;
  private static final int HIDDEN_BIT_COUNT = 16;

  private GeneratedSeeds() {}

  /**
   * Tests the last argument of {@code call}. Returns false in SQL text, and for a seed that fits an
   * int, as one in 2^32 generated seeds does.
   */
  static boolean mayBeGenerated(Expression call) {
    return call.origin().line().isEmpty()
        && call.children().last() instanceof Literal literal
        && literal.value() instanceof Long seed
        && seed != seed.intValue()
        && (!usesJavaRandom(call) || isResultOfNextLong(seed));
  }

  /** A client of Spark Connect has its own generator, and its calls have no such stack trace. */
  private static boolean usesJavaRandom(Expression call) {
    return SparkClassUtils$.MODULE$.random().getClass() == Random.class
        && call.origin()
            .stackTrace()
            .exists(
                frames ->
                    frames.length > 0
                        && frames[0].getClassName().startsWith(functions.class.getName()));
  }

  /** {@link Random} has 48 bits of state, so it returns at most one in 2^16 of all longs. */
  private static boolean isResultOfNextLong(long value) {
    int secondInt = (int) value;
    long firstInt = (value - secondInt) >>> Integer.SIZE;
    return LongStream.range(0, 1 << HIDDEN_BIT_COUNT)
        .map(hiddenBits -> (firstInt << HIDDEN_BIT_COUNT) | hiddenBits)
        .anyMatch(
            state -> (int) ((state * MULTIPLIER + INCREMENT) >>> HIDDEN_BIT_COUNT) == secondInt);
  }
}
