package io.tablelog.client.internal.commit;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.Committed;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Commits an alteration that makes nullable key columns not null. Its transaction reads their
 * nulls, so a concurrent commit of one conflicts with it. The log refuses any later one.
 */
public final class KeyPromotion {
  private KeyPromotion() {}

  /** Returns the columns of {@code current} that are nullable, and are not in {@code altered}. */
  public static List<Field> listPromotedColumns(TableDefinition current, TableDefinition altered) {
    return altered.getKeyFields().stream()
        .flatMap(field -> current.getSchema().findField(field.id()).stream())
        .filter(Field::nullable)
        .toList();
  }

  /** Commits {@code changes} in {@code transaction}, which the caller closes. */
  public static CompletableFuture<Committed> commitChanges(
      AsyncTransaction transaction, List<SchemaChange> changes) {
    transaction.setOperation("alter");
    transaction.setPurpose(EntryPurpose.CHECKED_ALTERATION);
    transaction.setSchemaChanges(changes, /* provesNotNull= */ true);
    List<String> names =
        listPromotedColumns(transaction.getSnapshot().getDefinition(), transaction.getDefinition())
            .stream()
            .map(Field::name)
            .toList();
    return transaction
        .scanFiles(Predicates.or(names.stream().map(Predicates::isNull).toList()))
        .thenCompose(
            files -> {
              checkArgument(
                  files.isEmpty(),
                  "Cannot declare the primary key: the statistics of %s files allow a null in the columns %s. Delete any such rows, add the columns to the property statistics.columns if they have no statistics, and run 'compact --all'%s",
                  files.size(),
                  names,
                  files.stream().anyMatch(MarkerFiles::isMarkerFile)
                      ? ". Also drop the current key and run 'purge', because some of the files hold the delete markers of an earlier key"
                      : "");
              return transaction.commitWithoutBatchId();
            })
        // The alter entry directly precedes the transaction's own.
        .thenApply(data -> new Committed(data.version() - 1, data.duplicate()));
  }
}
