package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.TableNaming;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.TableNames;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/**
 * Collects the import locations of a directory's dropped tables. Their files outlive the expiry and
 * the erasure of those tables, after which only the log entries name the locations.
 */
final class DroppedImports {
  private final String directory;
  private final Predicate<String> nameFilter;
  private final Set<String> droppedLocations = new TreeSet<>();

  /** The locations of the last table, which an undrop continues. */
  private final Set<String> currentLocations = new TreeSet<>();

  private TableNaming naming = TableNaming.getDefaultInstance();
  private boolean hasMatchingDrop;

  private DroppedImports(String directory, Predicate<String> nameFilter) {
    this.directory = directory;
    this.nameFilter = nameFilter;
  }

  /**
   * Reads the log up to {@code lastVersion}, and yields the locations of the tables that were
   * dropped with a name that matches {@code nameFilter}.
   */
  static CompletableFuture<Set<String>> findLocations(
      TableEngine engine, long headSequence, long lastVersion, Predicate<String> nameFilter) {
    DroppedImports search = new DroppedImports(engine.getName(), nameFilter);
    return Futures.recoverFailure(
            engine
                .getLog()
                .visitRange(
                    1,
                    headSequence,
                    file -> {
                      search.applyFile(file);
                      return completedFuture(file.body().getVersion() < lastVersion);
                    }),
            CorruptLogException.class,
            damage -> {
              // The locations only yield a warning, so their loss must not fail a purge.
              LoggerFactory.getLogger(DroppedImports.class)
                  .warn(
                      "Cannot search {}/ for the imports of dropped tables: {}",
                      engine.getName(),
                      damage.getMessage());
              return completedFuture(null);
            })
        .thenApply(
            unused -> {
              search.finishTable();
              return search.droppedLocations;
            });
  }

  private void applyFile(LogFile file) {
    for (LogRecord record : file.body().getRecordsList()) {
      Entry entry = record.getEntry();
      if (record.hasSetNaming()) {
        naming = record.getSetNaming();
      } else if (entry.hasNaming()) {
        naming = entry.getNaming();
      }
      if (entry.hasDrop()) {
        hasMatchingDrop = nameFilter.test(TableNames.resolveNaming(directory, naming).getName());
      } else if (entry.hasUndrop()) {
        hasMatchingDrop = false;
      } else if (entry.hasCreate()) {
        finishTable();
        currentLocations.addAll(entry.getRestoredTable().getImportLocationsList());
      } else if (entry.getData().getKind() == DataChange.Kind.IMPORT) {
        currentLocations.add(entry.getData().getImportLocation());
      }
    }
  }

  private void finishTable() {
    if (hasMatchingDrop) {
      droppedLocations.addAll(currentLocations);
    }
    currentLocations.clear();
    hasMatchingDrop = false;
  }
}
