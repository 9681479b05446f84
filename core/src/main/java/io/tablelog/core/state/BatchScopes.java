package io.tablelog.core.state;

import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchScope;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.format.TableHeaderOrBuilder;

/**
 * The incarnations that replaced one another share their batches, and time travel and restores
 * reach all of them. A plain drop ends the scope.
 */
public final class BatchScopes {
  private BatchScopes() {}

  /**
   * Returns the key under which the batch map holds {@code key}. The result is the same for every
   * header that has reached the key's incarnation.
   */
  public static BatchKey resolveKey(BatchKey key, TableHeaderOrBuilder header) {
    for (int index = header.getBatchScopesCount() - 1; index >= 0; index--) {
      BatchScope scope = header.getBatchScopes(index);
      if (scope.getFirstIncarnation() <= key.getIncarnation()) {
        return key.getIncarnation() <= scope.getLastIncarnation()
            ? key.toBuilder().setIncarnation(scope.getFirstIncarnation()).build()
            : key;
      }
    }
    return key;
  }

  /** Returns the incarnations that are one table with the current one of {@code header}. */
  public static BatchScope getScope(TableHeaderOrBuilder header) {
    return getScope(header.getIncarnation(), header);
  }

  /** Returns the incarnations up to {@code header} that are one table with {@code incarnation}. */
  public static BatchScope getScope(long incarnation, TableHeaderOrBuilder header) {
    for (int index = header.getBatchScopesCount() - 1; index >= 0; index--) {
      BatchScope scope = header.getBatchScopes(index);
      if (scope.getFirstIncarnation() <= incarnation && incarnation <= scope.getLastIncarnation()) {
        return scope;
      }
    }
    return BatchScope.newBuilder()
        .setFirstIncarnation(incarnation)
        .setLastIncarnation(incarnation)
        .build();
  }

  /** Adds {@code incarnation} to the scope of the header's incarnation, which it replaces. */
  static void extendScope(TableHeader.Builder header, long incarnation) {
    int lastIndex = header.getBatchScopesCount() - 1;
    BatchScope.Builder scope =
        lastIndex >= 0
                && header.getBatchScopes(lastIndex).getLastIncarnation() == header.getIncarnation()
            ? header.getBatchScopesBuilder(lastIndex)
            : header.addBatchScopesBuilder().setFirstIncarnation(header.getIncarnation());
    scope.setLastIncarnation(incarnation);
  }
}
