package io.tablelog.differential.generate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The seeded source of every decision of a generator. */
final class Choices {
  private final Random random;

  Choices(long seed) {
    // The first values of Random are correlated for consecutive seeds.
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  boolean drawChance(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Both bounds are inclusive. */
  int drawInteger(int minimum, int maximum) {
    return minimum + random.nextInt(maximum - minimum + 1);
  }

  <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  @SafeVarargs
  final <T> T pickValue(T... values) {
    return values[random.nextInt(values.length)];
  }

  /** Evaluates one of {@code generators}. */
  @SafeVarargs
  final <T> T generateAny(Supplier<T>... generators) {
    return pickValue(generators).get();
  }

  /** Returns at most {@code maximum} distinct elements, in random order. */
  <T> List<T> pickSubset(List<T> elements, int minimum, int maximum) {
    return shuffleElements(elements)
        .subList(0, Math.min(elements.size(), drawInteger(minimum, maximum)));
  }

  <T> List<T> shuffleElements(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  /** Returns comma-separated results of {@code generator}. */
  String generateList(int minimum, int maximum, Supplier<String> generator) {
    return String.join(
        ", ", Stream.generate(generator).limit(drawInteger(minimum, maximum)).toList());
  }
}
