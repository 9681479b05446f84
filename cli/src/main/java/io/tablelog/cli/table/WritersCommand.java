package io.tablelog.cli.table;

import com.google.common.base.Strings;
import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.client.WriterInfo;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** The {@code writers} subcommand. */
@Command(
    name = "writers",
    description = "List each writer id with its last batch.",
    footer = "  tablelog writers tags")
public final class WritersCommand extends TableCommand {
  private record WriterView(
      String writerId, long batch, @Nullable String sourceId, long version, Instant timestamp) {}

  @Override
  void runWithTable(Table table) {
    printItems(
        table.listWriters().stream().map(WritersCommand::describeWriter).iterator(),
        List.of("writer_id", "batch", "version", "timestamp"),
        writer -> List.of(writer.writerId(), writer.batch(), writer.version(), writer.timestamp()));
  }

  private static WriterView describeWriter(WriterInfo writer) {
    BatchId batch = writer.lastBatch().batch();
    return new WriterView(
        batch.writerId(),
        batch.batchNumber(),
        Strings.emptyToNull(batch.sourceId()),
        writer.lastBatch().version(),
        writer.committedAt());
  }
}
