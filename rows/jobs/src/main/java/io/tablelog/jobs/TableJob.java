package io.tablelog.jobs;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.Table;
import io.tablelog.core.schema.Schema;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A job on an existing table, which starts again if its lease or its schema becomes invalid. */
public abstract class TableJob extends Job {
  private static final int MAX_ATTEMPT_COUNT = 3;

  protected final Table table;

  /** The operation that {@link #runAttempt} commits, and that the job's batch belongs to. */
  protected final String operation;

  protected TableJob(Table table, String operation) {
    this.table = table;
    this.operation = operation;
  }

  public final Table getTable() {
    return table;
  }

  public final String getOperation() {
    return operation;
  }

  @Override
  public final JobResult commitBatch(BatchId batch) {
    Optional<Committed> duplicate =
        detectsDuplicates() ? Optional.empty() : table.findDuplicate(batch, operation);
    return duplicate.map(TableJob::describeDuplicate).orElseGet(() -> runWithRetries(batch));
  }

  @Override
  public final JobResult commitWithoutBatchId() {
    return runWithRetries(null);
  }

  private JobResult runWithRetries(@Nullable BatchId batch) {
    for (int attempt = 1; ; attempt++) {
      try {
        return StorageFailures.callTranslated(() -> runAttempt(batch));
      } catch (JobRestartException e) {
        attempt--;
      } catch (LeaseClosedException | SchemaChangedException | CommitConflictException e) {
        if (attempt == MAX_ATTEMPT_COUNT
            || (e instanceof CommitConflictException && redoesConflicts())) {
          throw e;
        }
      }
    }
  }

  /** Returns whether {@link #runAttempt} looks up its batch itself, at a lower cost. */
  protected boolean detectsDuplicates() {
    return false;
  }

  /** Returns whether {@link #runAttempt} resolves conflicts itself, so that one is final. */
  protected boolean redoesConflicts() {
    return false;
  }

  /** Returns a check that restarts the job if a field of {@code written} is dropped or replaced. */
  protected static DefinitionCheck requireFields(Schema written) {
    return current ->
        StreamSchemas.findReplacedField(written, current.getSchema())
            .map(
                field ->
                    "Field '%s' was dropped or replaced while the job ran".formatted(field.name()));
  }

  protected static JobResult describeDuplicate(Committed duplicate) {
    return JobResult.createResult(duplicate, List.of(), List.of(), 0);
  }

  /** Does all the work under a new lease and the newest schema, and commits it. */
  protected abstract JobResult runAttempt(@Nullable BatchId batch);
}
