package io.tablelog.spark.option;

import java.util.Map;
import java.util.Optional;

/** Options that an {@link OptionSet} has validated. Immutable. */
public final class OptionValues {
  private final Map<OptionSpec<?>, String> texts;

  OptionValues(Map<OptionSpec<?>, String> texts) {
    this.texts = Map.copyOf(texts);
  }

  public <T> Optional<T> findValue(OptionSpec<T> option) {
    return Optional.ofNullable(texts.get(option)).map(option.parser());
  }
}
