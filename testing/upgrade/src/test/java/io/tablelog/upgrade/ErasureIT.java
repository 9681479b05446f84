package io.tablelog.upgrade;

import static io.tablelog.upgrade.ClientProgram.TABLE;
import static io.tablelog.upgrade.Release.NEW;
import static io.tablelog.upgrade.Release.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tablelog.testing.ObjectText;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An upgrade lets erasure remove the values that the old release has left in its log. */
class ErasureIT extends UpgradeFixture {
  private static final String SECRET = "SECRET";

  @BeforeEach
  void plantValue() throws Exception {
    runCommand(OLD, List.of(), "append", TABLE, writeRows("1," + SECRET, "2,b"), "--no-batch-id");
    runCommand(OLD, List.of(), "checkpoint", TABLE);
  }

  @Test
  void erasesARowThatTheOldReleaseDeleted() throws Exception {
    runCommand(OLD, List.of(), "delete", TABLE, "--where=tag = 'SECRET'", "--no-batch-id");

    upgradeAndPurge();

    runCommand(NEW, List.of(), "verify", TABLE);
    MoreFiles.deleteRecursively(
        getWarehouse().resolve(TABLE + "/metadata"), RecursiveDeleteOption.ALLOW_INSECURE);
    assertRows(NEW, List.of(), "0:a:1 2:b:1");
    assertThat(startCommand(OLD, List.of(), List.of("files", TABLE)).awaitFailure())
        .contains("upgrade Tablelog");
  }

  @Test
  void erasesATableThatTheOldReleaseDropped() throws Exception {
    runCommand(OLD, List.of(), "drop", TABLE);

    upgradeAndPurge();
  }

  private void upgradeAndPurge() throws Exception {
    List<String> purge = List.of("purge", TABLE, "--retention=0s");
    assertThat(startCommand(NEW, List.of(), purge).awaitFailure()).contains("tablelog upgrade");
    assertThat(ObjectText.findFiles(getWarehouse(), SECRET)).isNotEmpty();

    runCommand(NEW, List.of(), "upgrade", TABLE);
    assertThat(startCommand(NEW, List.of(), purge).awaitSuccess()).contains("erased");

    assertThat(ObjectText.findFiles(getWarehouse(), SECRET)).isEmpty();
  }
}
