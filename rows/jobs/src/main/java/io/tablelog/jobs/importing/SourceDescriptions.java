package io.tablelog.jobs.importing;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.store.FileStores;
import java.util.function.Consumer;

/**
 * Reads the descriptions of files from a migration's source. The migration module provides this
 * service, so that its libraries stay optional. Internal to Tablelog's modules.
 */
public interface SourceDescriptions {
  /**
   * Passes each file of {@code source} to {@code visitor}, from several threads. Blocks, and throws
   * if the source's metadata is gone.
   *
   * @param definition the table's definition at its last step from {@code source}
   */
  void visitFiles(
      FileStores stores,
      MigrationSource source,
      TableDefinition definition,
      Consumer<DataFile> visitor);
}
