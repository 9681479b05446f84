package io.tablelog.server.iceberg;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.schema.TableProperties;
import java.time.Duration;
import java.util.concurrent.Executor;

/** An export for registration in another catalog, of which cleanup deletes no object. */
final class StandaloneExport {
  /** The root of the Iceberg table below the table's. Cleanup does not list it. */
  static final String PREFIX = "iceberg/";

  private static final Duration MIN_RETENTION = Duration.ofDays(36_500);

  private StandaloneExport() {}

  /** Exports the head, and returns the JSON of a LoadTableResult. Blocks. */
  static byte[] exportHead(TableEngine engine, Executor encoders) {
    ReadResponse version = engine.readSnapshot(ReadRequest.getDefaultInstance()).join();
    TableExporter.requireTable(engine.getName(), version.getExists());
    Duration retention =
        TableProperties.findRetention(version.getDefinition()).orElse(Duration.ZERO);
    checkArgument(
        retention.compareTo(MIN_RETENTION) >= 0,
        "Cleanup could delete the exported data files of table %s; first set its property retention=%sd",
        engine.getName(),
        MIN_RETENTION.toDays());
    return ExportBuilder.exportStandalone(engine, version, encoders);
  }
}
