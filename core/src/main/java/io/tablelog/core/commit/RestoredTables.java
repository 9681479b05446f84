package io.tablelog.core.commit;

import static io.tablelog.core.commit.Refusals.requireCondition;

import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.state.BatchScopes;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.TableVersion;

/** The rules for a restore that replaces a table by a version of an earlier incarnation. */
final class RestoredTables {
  private RestoredTables() {}

  static void validateRequest(CommitRequest request) {
    Entry entry = request.getRecord().getEntry();
    requireCondition(
        !entry.hasRestoredTable()
            || (request.getCreation().getReplacedIncarnation() != 0
                && entry.getData().getKind() == DataChange.Kind.RESTORE),
        "Only a replacement whose entry is a restore can have restored_table");
  }

  /** Throws unless {@code request} brings back {@code target}, an earlier version of its table. */
  static void requireSameTable(CommitRequest request, TableHeader target, TableHeader head) {
    requireCondition(
        target.hasDefinition()
            && target.getIncarnation() < head.getIncarnation()
            && target.getIncarnation() >= BatchScopes.getScope(head).getFirstIncarnation(),
        "restoredVersion=%d is not a version of a table that the current one has replaced",
        target.getVersion());
    requireCondition(
        MigrationSources.findSource(target).stream()
            .allMatch(source -> source.getPhase() == MigrationSource.Phase.ADOPTED),
        "restoredVersion=%d precedes the adoption, so the source may have deleted its files",
        target.getVersion());
    requireCondition(
        clearProperties(request.getCreation().getDefinition())
                .equals(clearProperties(target.getDefinition()))
            && request
                .getRecord()
                .getEntry()
                .getRestoredTable()
                .equals(TableVersion.describeRestoredTable(target)),
        "The restore must have the columns, partitioning, key and imports of version=%d",
        target.getVersion());
  }

  private static TableDefinitionProto clearProperties(TableDefinitionProto definition) {
    return definition.toBuilder().clearProperties().build();
  }
}
