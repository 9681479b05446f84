package io.tablelog.spark.convert;

import java.util.stream.Stream;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** Converts between Scala's sequences and Java's streams. */
public final class Seqs {
  private Seqs() {}

  public static <T> Seq<T> of() {
    return collect(Stream.empty());
  }

  public static <T> Seq<T> collect(Stream<T> elements) {
    return CollectionConverters.asScala(elements.toList()).toSeq();
  }

  public static <T> Stream<T> stream(Seq<T> elements) {
    return CollectionConverters.asJava(elements).stream();
  }
}
