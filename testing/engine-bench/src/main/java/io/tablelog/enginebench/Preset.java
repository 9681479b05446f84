package io.tablelog.enginebench;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.Properties;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.PropertiesDefaultProvider;

/** A named load. It replaces the defaults of options, so the command line overrides it. */
enum Preset {
  STANDARD(""),
  UPSERTS("writers=0 upserters=300 streams-only=true iceberg-format=3"),
  MIXED("upserters=300 iceberg-format=3"),
  TARGET_READS("jobs=type_2_merge,incremental_merge,insert_missing"),
  FULL(
      """
      cold-files=5000000 upserters=300 upsert-processes=3 merge-interval=180 iceberg-format=3
      jobs=%sstream_merge,delete
      """
          .formatted("merge,".repeat(20))),
  LARGE(
      """
      rows=1000000000 days=1000 cold-files=5000000
      active-days=1000 hot-share=0.6 batch-interval=5 peak-factor=3
      writers=1800 append-rows=2500 append-keys=3000000
      upserters=200 upsert-rows=2500 upsert-processes=3
      jobs=%sstream_merge,delete merge-interval=180
      plans-per-second=1000 iceberg-format=3 other-tables=10000 active-tables=300
      table-servers=3 profile=s3-throttled
      """
          .formatted("merge,".repeat(20))),
  SMOKE(
      """
      rows=40000 days=4 active-days=2 seconds=30
      writers=6 writer-processes=1 upserters=2 upsert-rows=100
      jobs=merge,delete threads=2 plans-per-second=2 other-tables=4 active-tables=2
      """);

  private final String optionValues;

  Preset(String optionValues) {
    this.optionValues = optionValues;
  }

  IDefaultValueProvider createDefaultProvider() {
    Properties properties = new Properties();
    Splitter.on(CharMatcher.whitespace())
        .omitEmptyStrings()
        .withKeyValueSeparator('=')
        .split(optionValues)
        .forEach(properties::setProperty);
    return new PropertiesDefaultProvider(properties);
  }
}
