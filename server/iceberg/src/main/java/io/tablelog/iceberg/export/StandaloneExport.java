package io.tablelog.iceberg.export;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.MisreadFile;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FilePage;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.iceberg.metadata.ExportFiles;
import io.tablelog.iceberg.metadata.LoadResponse;
import io.tablelog.iceberg.metadata.MetadataEncoder;
import io.tablelog.iceberg.metadata.MisreadFiles;
import io.tablelog.iceberg.metadata.SnapshotHistory;
import java.time.Duration;

/** An export for registration in another catalog, of which cleanup deletes no object. */
public final class StandaloneExport {
  private static final Duration MIN_RETENTION = Duration.ofDays(36_500);
  private static final int PAGE_BYTE_COUNT = 1 << 20;

  private StandaloneExport() {}

  /** Exports the head. Unless {@code acceptsAllFiles}, it refuses a misread file. Blocks. */
  public static LoadResponse exportHead(ExportedTable table, boolean acceptsAllFiles) {
    TableHeader header = table.confirmHead().getHeader();
    Duration retention =
        TableProperties.findRetention(header.getDefinition()).orElse(Duration.ZERO);
    checkArgument(
        retention.compareTo(MIN_RETENTION) >= 0,
        "Cleanup could delete the exported data files of table %s; first set its property retention=%sd",
        table.name(),
        MIN_RETENTION.toDays());
    if (!acceptsAllFiles) {
      checkFiles(table, header);
    }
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

  /** Another catalog cannot apply the {@link ReaderRules}. */
  private static void checkFiles(ExportedTable table, TableHeader header) {
    TableDefinition definition = TableDefinitionCodec.decodeDefinition(header.getDefinition());
    ByteString token = ByteString.EMPTY;
    do {
      FilePage page =
          table.readFiles(header.getVersion(), StatisticsSelection.NONE, token, PAGE_BYTE_COUNT);
      MisreadFile file =
          MisreadFiles.applyProperty(
              table
                  .resources()
                  .misreadFiles()
                  .searchFiles(
                      page.files(),
                      table.getEngine().getStore(),
                      definition,
                      header,
                      table.icebergFormat()),
              definition);
      if (file.getSeverity() != MisreadFile.Severity.NONE) {
        throw ReaderRules.createRefusal(file);
      }
      token = page.resumeToken();
    } while (!token.isEmpty());
  }
}
