package io.tablelog.client;

import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.hasTag;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import java.util.Iterator;
import org.junit.jupiter.api.Test;

class FilteredFeedTest extends DirectModeFixture {
  @Test
  void filtersAllPagesOnTheSameColumn() {
    for (int index = 0; index < 6; index++) {
      appendFiles(table, index % 2 == 0 ? "a" : "b", 1);
      // Log objects without entries end a page.
      for (int count = 0; count < 6; count++) {
        table.beginTransaction().close();
      }
    }
    Iterator<Change> feed = table.readChanges(1, 7, hasTag("a")).iterator();
    assertThat(feed.next().entry().version()).isEqualTo(2);

    table.alterTable(
        SchemaChange.renameColumn("tag", "old_tag"),
        SchemaChange.addColumn("tag", PrimitiveType.STRING));

    assertThat(feed).toIterable().map(change -> change.entry().version()).containsExactly(4L, 6L);
  }

  @Test
  void deliversTheCommitsThatPrecedeADrop() {
    appendFiles(table, "a", 1);
    catalog.dropTable("tags");

    assertThat(table.readChanges(1, 2, hasTag("a"))).hasSize(1);
  }
}
