package io.tablelog.spark.option;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OptionSetTest {
  private static final OptionSpec<Long> BATCH_NUMBER =
      OptionSpec.ofLong("batch-number", 0).withAliases("txnVersion");
  private static final OptionSet OPTIONS =
      OptionSet.of("write option", BATCH_NUMBER, OptionSpec.ofBoolean("shuffle"))
          .withSparkOptions("checkpointLocation")
          .withRemedy("tables have no branches", "branch");

  @ParameterizedTest
  @ValueSource(strings = {"batch-number", "batchNumber", "BATCH_NUMBER", "txnversion"})
  void acceptsEverySpellingOfAName(String key) {
    OptionValues values = OPTIONS.parseOptions(Map.of(key, "7", "checkpointlocation", "x"));
    assertThat(values.findValue(BATCH_NUMBER)).contains(7L);
  }

  @ParameterizedTest
  @CsvSource({
    "branch, secret, tables have no branches",
    "password, secret, 'the supported ones are [batch-number, shuffle, checkpointLocation]'",
    "checkpoint-location, secret, checkpoint-location is not supported",
    "shuffle, yes, expected true or false",
    "txnVersion, -1, expected an integer of at least 0",
    "txnVersion, 2, also set under another name"
  })
  void refusesOtherOptionsAndValues(String key, String value, String expectedMessage) {
    assertThatThrownBy(() -> OPTIONS.parseOptions(Map.of("batch-number", "1", key, value)))
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("secret");
  }
}
