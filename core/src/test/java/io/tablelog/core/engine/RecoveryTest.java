package io.tablelog.core.engine;

import static io.tablelog.core.engine.TestTable.scanFiles;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.checkpoint.Manifests;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens a table of many log objects and checkpoints in a new process. */
final class RecoveryTest {
  private static final int BATCH_COUNT = 400;
  private static final long HEAD_VERSION = BATCH_COUNT + 1;

  private final TestTable table = new TestTable();
  private final List<DataFile> files = new ArrayList<>();

  @BeforeEach
  void appendBatches() {
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      List<DataFile> added = table.createFiles(batch % 7, 1);
      table.store.putObject(TestTable.NAME + "/" + added.get(0).getPath(), new byte[0]).join();
      table.commitRequest(table.createAppend("stream", batch, added));
      files.addAll(added);
    }
    table.engine.writeCheckpoint().join();
    table.engine.awaitCheckpoint().join();
  }

  @Test
  void readsEveryVersion() {
    TableEngine reader = table.startEngine("");
    for (int version = 1; version <= HEAD_VERSION; version += 13) {
      assertThat(scanFiles(reader, version))
          .containsExactlyInAnyOrderElementsOf(files.subList(0, version - 1));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1", "57", "99999", "-4", "text"})
  void findsTheHeadWhateverTheHintSays(String hint) {
    table.store.putObject(TestTable.NAME + "/log_hint", hint.getBytes(US_ASCII)).join();

    assertThat(table.startEngine("").confirmHead().join().getVersion()).isEqualTo(HEAD_VERSION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rebuildsFromTheLogWhenCheckpointsAreDamaged(boolean keepsNewestManifest) {
    String manifestKey =
        table.engine.confirmHead().join().getHeader().getCheckpoint().getManifest().getKey();
    for (ObjectInfo object :
        table.store.listObjects(TestTable.NAME + "/metadata/", "").join().objects()) {
      if (!keepsNewestManifest || !object.key().endsWith(manifestKey)) {
        table.store.putObject(object.key(), new byte[3]).join();
      }
    }
    assertThat(
            table
                .engine
                .verifyTable(location -> completedFuture(Optional.empty()))
                .join()
                .problems())
        .singleElement()
        .asString()
        .contains("checkpoint");

    TableEngine writer = table.startEngine("");
    assertThat(scanFiles(writer, HEAD_VERSION)).containsExactlyInAnyOrderElementsOf(files);
    assertThat(
            writer
                .submitCommit(table.createAppend("stream", 5, List.of()).build())
                .join()
                .getAccepted()
                .getVersion())
        .isEqualTo(7);
    writer.writeCheckpoint().join();
    writer.awaitCheckpoint().join();
    assertThat(writer.verifyTable(location -> completedFuture(Optional.empty())).join().problems())
        .isEmpty();
  }

  @Test
  void avoidsLaterCheckpointsThatInheritADamagedPart() {
    TableState damaged = table.engine.confirmHead().join();
    String partKey =
        Collections.max(
                damaged.base().manifest().getFiles().getPartsList(),
                Comparator.comparingLong(PartReference::getByteCount))
            .getKey();
    table.store.putObject(TestTable.NAME + "/" + partKey, new byte[3]).join();
    TableEngine reader = table.startEngine("");
    assertThat(scanFiles(reader, HEAD_VERSION)).hasSize(BATCH_COUNT);

    // The writer's cache hides the damage from an automatic checkpoint.
    while (table.engine.confirmHead().join().base().getSequence() == damaged.base().getSequence()) {
      table.openLease(false);
      table.engine.awaitCheckpoint().join();
    }
    assertThat(Manifests.listPartKeys(table.engine.confirmHead().join().base().manifest()))
        .contains(partKey);
    reader.writeCheckpoint().join();
    assertThat(Manifests.listPartKeys(reader.confirmHead().join().base().manifest()))
        .doesNotContain(partKey);
  }

  @Test
  void reportsACorruptLogObjectAndAMissingFile() {
    table.store.deleteObjects(List.of(TestTable.NAME + "/" + files.get(9).getPath())).join();
    assertThat(
            table
                .engine
                .verifyTable(location -> completedFuture(Optional.empty()))
                .join()
                .problems())
        .singleElement()
        .asString()
        .contains(files.get(9).getPath());

    String key =
        TestTable.NAME + "/" + LogFile.getKey(table.engine.confirmHead().join().getSequence());
    byte[] bytes = table.store.getObject(key).join().orElseThrow().bytes();
    bytes[bytes.length - 1] ^= 1;
    table.store.putObject(key, bytes).join();
    assertThatThrownBy(() -> table.startEngine("").confirmHead().join())
        .hasMessageContaining("checksum");
  }
}
