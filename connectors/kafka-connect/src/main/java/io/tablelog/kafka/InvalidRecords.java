package io.tablelog.kafka;

import com.google.common.util.concurrent.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies Connect's error handling to the records that a table cannot store. */
final class InvalidRecords {
  private static final Logger LOG = LoggerFactory.getLogger(InvalidRecords.class);

  private final @Nullable ErrantRecordReporter reporter;
  private final boolean toleratesErrors;
  private final List<Future<Void>> reports = new ArrayList<>();

  /** Connect has no {@code reporter} without a dead-letter queue or an error log. */
  InvalidRecords(@Nullable ErrantRecordReporter reporter, boolean toleratesErrors) {
    this.reporter = reporter;
    this.toleratesErrors = toleratesErrors;
  }

  /** Throws unless the connector tolerates errors. */
  void reportRecord(SinkRecord record, IllegalArgumentException cause) {
    String location =
        "The record at offset %s of %s-%s is invalid"
            .formatted(
                record.originalKafkaOffset(),
                record.originalTopic(),
                record.originalKafkaPartition());
    DataException failure = new DataException(location + ": " + cause.getMessage(), cause);
    if (!toleratesErrors) {
      throw failure;
    } else if (reporter != null) {
      reports.add(reporter.report(record, failure));
    } else {
      LOG.warn("{}, and is skipped", location);
    }
  }

  /** Must precede the commit of the records' offsets, after which they are not read again. */
  void awaitReports() {
    List<Future<Void>> pending = List.copyOf(reports);
    reports.clear();
    pending.forEach(Futures::getUnchecked);
  }
}
