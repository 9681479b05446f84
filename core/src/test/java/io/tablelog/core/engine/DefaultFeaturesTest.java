package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.DropTable;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.TableFormat;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.Capabilities;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.schema.Value;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The client that creates a {@link TestTable} implements no feature. */
class DefaultFeaturesTest {
  private final TestTable table = new TestTable();

  @Test
  void givesANewTableTheFeaturesThatItsClientImplements() {
    assertThat(getFormat()).isEqualTo(TableFormats.VERSION_2);

    recreateTable(TableFormats.CAPABILITIES);

    assertThat(getFormat()).isEqualTo(TableFormats.CURRENT);
  }

  @Test
  void acceptsAVectorWithoutStatisticsOnlyWithItsFeature() {
    DataFile file =
        table.createFiles(1, 1).get(0).toBuilder()
            .setRowCount(10)
            .addStatistics(new ColumnStatistics(1, 0, 0, Value.ofLong(1), Value.ofLong(1)))
            .build();
    table.commitRequest(table.createAppend("stream", 1, List.of(file)));
    String vectorPath = table.allocateUpload().createDataKey("v", DeletionVector.PATH_SUFFIX);
    DataFile replacement =
        StatisticsSelection.NONE
            .projectFile(table.addLineage(List.of(file)).get(0))
            .withDeletionVector(new DeletionVector(vectorPath, 4, 40, 1, 1000));
    CommitRequest.Builder request =
        table
            .createChange("delete", 1, DataChange.Kind.WRITE, List.of(replacement), List.of(file))
            .setReadVersion(2);

    assertThatThrownBy(() -> table.commitRequest(request)).hasMessageContaining("omits statistics");
    assertThat(table.commitRequest(request.addRequiredFeatures("added-positions")).hasAccepted())
        .isTrue();
    assertThat(getFormat().getReaderFeaturesList()).containsExactly("added-positions");
    assertThat(TestTable.scanFiles(table.startEngine(""), 3).get(0).getStatistics())
        .isEqualTo(file.getStatistics());
  }

  @Test
  void acceptsSeveralRunsOfStagedPartsOnlyAfterTheUpgrade() {
    CommitRequest.Builder request = table.createAppend("stream", 1, table.createFiles(1, 120_000));
    FileSet.Builder added =
        request.getRecordBuilder().getEntryBuilder().getDataBuilder().getAddedBuilder();
    added.addParts(added.getParts(0)).removeParts(0);

    assertThatThrownBy(() -> table.commitRequest(request)).hasMessageContaining("out of order");
    table.commitRequest(
        TestTable.createRequest(LogRecord.newBuilder().setUpgradeFormat(TableFormats.CURRENT)));
    assertThat(table.commitRequest(request).hasAccepted()).isTrue();
    assertThat(TestTable.scanFiles(table.engine, 2)).hasSize(120_000).isSorted();
  }

  private void recreateTable(Capabilities capabilities) {
    BatchKey.Builder batch = BatchKey.newBuilder().setIncarnation(1).setWriterId("admin");
    Entry.Builder drop = Entry.newBuilder().setBatch(batch).setDrop(DropTable.getDefaultInstance());
    Entry.Builder create =
        Entry.newBuilder()
            .setBatch(batch.setBatchNumber(1))
            .setCreate(TableDefinitionCodec.encodeDefinition(TestTable.DEFINITION));
    for (Entry.Builder entry : List.of(drop, create)) {
      CommitRequest.Builder request =
          TestTable.createRequest(LogRecord.newBuilder().setEntry(entry));
      assertThat(table.commitRequest(request.setCapabilities(capabilities)).hasAccepted()).isTrue();
    }
  }

  private TableFormat getFormat() {
    return table.engine.confirmHead().join().getHeader().getFormat();
  }
}
