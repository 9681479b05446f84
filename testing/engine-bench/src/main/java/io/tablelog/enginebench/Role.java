package io.tablelog.enginebench;

import java.util.Locale;

/** What a process does. */
enum Role {
  STORAGE,
  SERVER,
  SEQUENCER,
  WRITER,
  UPSERTER,
  SPARK,
  FLINK,
  PLANS,
  QUERIES,
  OTHER_TABLES,
  FEED,
  PROBES;

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the class path of a worker. */
  String getClassPath() {
    return switch (this) {
      case WRITER, UPSERTER, OTHER_TABLES, FEED, PROBES -> System.getenv("WRITER_CLASS_PATH");
      case FLINK -> System.getenv("FLINK_CLASS_PATH");
      default -> System.getProperty("java.class.path");
    };
  }
}
