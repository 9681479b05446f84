package io.tablelog.migration.source;

import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.TableDefinition;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One state of a Delta or Iceberg table. Its methods block, and throw {@link
 * IllegalArgumentException} with the name of anything that a Tablelog table cannot keep.
 */
public interface SourceTable {
  /** The number of blocking reads in flight. */
  int THREAD_COUNT = 64;

  /** Returns the source's identity and the position of this state. */
  MigrationSource.Builder describeSource();

  /** Returns the definition that the table must have for this state. */
  TableDefinition getDefinition();

  /** Passes each live file to {@code visitor}, from several threads. */
  void visitFiles(Consumer<SourceFile> visitor);

  /** Returns the changes since {@code previous}, or empty if the source's history lacks them. */
  Optional<SourceChanges> readChanges(MigrationSource previous);

  /** Returns the highest committed batch number of each writer id. */
  Map<String, Long> readStreamPositions();

  /** Returns whether a metastore may delete the source's directory when it drops the table. */
  default boolean mayBeManaged() {
    return false;
  }

  /**
   * Keeps the source's writers from committing. Idempotent.
   *
   * @return false if the source's definition has changed since this state; it is then not fenced
   * @throws UnsupportedOperationException if the source cannot be fenced
   */
  boolean tryFence();

  /** Throws {@link IllegalStateException} if the source has committed since this state. */
  void checkFinalState();

  /** Returns the instruction that makes a fenced source writable again. */
  String describeFenceRemoval();
}
