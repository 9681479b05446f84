package io.tablelog.migration;

import io.delta.kernel.exceptions.KernelException;
import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.storage.StorageException;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.exceptions.ValidationException;

/**
 * Moves a Delta or Iceberg table into a warehouse without copying its data files. Both methods
 * block, and continue an interrupted call when they are called again. They throw {@link
 * IllegalArgumentException} with the name of anything that a table cannot keep, and {@link
 * io.tablelog.client.CommitConflictException} if a concurrent call has committed first.
 */
public final class Migration {
  private Migration() {}

  /**
   * Creates table {@code name} with the source's current rows, or catches it up in one commit. It
   * never changes the source.
   *
   * @param location a Delta table's directory, an Iceberg metadata file, or a name in the
   *     {@linkplain MigrationOptions#setCatalogProperties Iceberg catalog}
   */
  public static MigrationResult migrateTable(
      Catalog catalog, String name, String location, MigrationOptions options) {
    Snapshot head = MigrationStep.findHead(catalog, name).orElse(null);
    return runWithStorage(
        "migrate " + location,
        options,
        storage ->
            new CatchUp(catalog, name, head, location, storage, options)
                .commitChanges(/* verifiesFiles= */ false, () -> {}));
  }

  /**
   * Fences the source of table {@code name}, catches up, and makes the table writable. The source's
   * batches are duplicates afterwards, and cleanup deletes the files under the source's root that
   * later commits remove.
   */
  public static MigrationResult adoptTable(Catalog catalog, String name, MigrationOptions options) {
    Table table = catalog.loadTable(name);
    MigrationSource source =
        MigrationStep.findSource(table.getSnapshot())
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "Table %s has no source to adopt, because migrate did not create it"
                            .formatted(name)));
    return runWithStorage(
        "adopt " + source.getLocation(),
        options,
        storage -> new Adoption(table, source, storage, options).adoptSource());
  }

  private static MigrationResult runWithStorage(
      String action, MigrationOptions options, Function<SourceStorage, MigrationResult> run) {
    try (FileStores stores = new FileStores(options.environment)) {
      return run.apply(new SourceStorage(stores));
    } catch (IllegalArgumentException
        | KernelException
        | ValidationException
        | NotFoundException e) {
      throw new IllegalArgumentException("Cannot %s: %s".formatted(action, e.getMessage()), e);
    } catch (TablelogException | StorageException | CancellationException e) {
      throw e;
    } catch (RuntimeException e) {
      // Both libraries report malformed metadata with exceptions of many types.
      throw new IllegalStateException("Cannot %s: %s".formatted(action, e.getMessage()), e);
    }
  }
}
