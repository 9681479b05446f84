package io.tablelog.iceberg.export;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.format.TableHeader;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.iceberg.metadata.ExportFiles;
import io.tablelog.iceberg.metadata.LoadResponse;
import io.tablelog.iceberg.metadata.MetadataEncoder;
import io.tablelog.iceberg.metadata.SnapshotHistory;
import java.time.Duration;

/** An export for registration in another catalog, of which cleanup deletes no object. */
public final class StandaloneExport {
  private static final Duration MIN_RETENTION = Duration.ofDays(36_500);

  private StandaloneExport() {}

  /** Exports the head. Blocks. */
  public static LoadResponse exportHead(ExportedTable table) {
    TableHeader header = table.confirmHead().getHeader();
    Duration retention =
        TableProperties.findRetention(header.getDefinition()).orElse(Duration.ZERO);
    checkArgument(
        retention.compareTo(MIN_RETENTION) >= 0,
        "Cleanup could delete the exported data files of table %s; first set its property retention=%sd",
        table.name(),
        MIN_RETENTION.toDays());
    table.invalidateDeleteFiles();
    ExportFiles output = table.createOutput(ExportKeys.STANDALONE_PREFIX + "metadata/");
    Export export =
        new ExportBuilder(table, header.getVersion(), SnapshotHistory.EMPTY, output)
            .exportStandalone();
    LoadResponse response =
        new MetadataEncoder(export.layout(), header, export.history())
            .writeWritableTable(ExportKeys.STANDALONE_PREFIX, output);
    output.awaitWrites().join();
    return response;
  }
}
