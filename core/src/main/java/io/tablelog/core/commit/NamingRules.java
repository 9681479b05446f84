package io.tablelog.core.commit;

import static io.tablelog.core.commit.Refusals.requireCondition;

import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.format.TableHeaderOrBuilder;
import io.tablelog.core.format.TableNaming;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.TableVersion;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link RequestValidator} and {@link RecordRules} that concerns renames and undrops.
 */
final class NamingRules {
  private NamingRules() {}

  static void validateRequest(CommitRequest request) {
    RestoredTables.validateRequest(request);
    Entry entry = request.getRecord().getEntry();
    if (entry.hasNaming()) {
      requireCondition(
          entry.hasAlter() && !entry.getNaming().getIsReleased(),
          "Only an alter entry can rename a table, and it cannot release the name");
      validateNaming(entry.getNaming(), request);
    } else if (request.getRecord().hasSetNaming()) {
      validateNaming(request.getRecord().getSetNaming(), request);
    }
    requireCondition(
        !entry.hasUndrop()
            || (request.hasCreation()
                && request.getCreation().getReplacedIncarnation() == 0
                && entry.getData().getKind() == DataChange.Kind.RESTORE),
        "An undrop must be a creation whose entry is a restore");
  }

  /** Keeps a request from landing under another name than the one that the catalog has recorded. */
  static @Nullable Refusal checkRequest(CommitRequest request, TableHeaderOrBuilder header) {
    Entry entry = request.getRecord().getEntry();
    boolean creates = entry.hasCreate() || request.hasCreation();
    if (!creates && !entry.hasDrop() && !entry.hasNaming() && !request.getRecord().hasSetNaming()) {
      return null;
    }
    TableNaming naming = header.getNaming();
    requireCondition(
        request.getRenameCount() <= naming.getRenameCount(),
        "The table has no renameCount=%d",
        request.getRenameCount());
    boolean isReleased = TableNames.resolveNaming(request.getTable(), naming).getIsReleased();
    return request.getRenameCount() != naming.getRenameCount()
            || (creates && isReleased && !entry.hasUndrop())
        ? Refusals.createRefusal(
            Refusal.Reason.CONFLICT,
            "A rename has changed the name of the table in directory %s, or has taken it",
            request.getTable())
        : null;
  }

  /** Throws if rights were checked for {@code authorizedName}, and the table has another name. */
  static void checkAuthorizedName(
      String authorizedName, String directory, TableHeaderOrBuilder header) {
    if (!authorizedName.isEmpty()
        && !authorizedName.equals(
            TableNames.resolveNaming(directory, header.getNaming()).getName())) {
      throw new ServiceException(
          ServiceException.Code.PERMISSION_DENIED,
          "Table %s was renamed after the caller's rights on it were checked"
              .formatted(authorizedName));
    }
  }

  /** Throws unless {@code request} brings back what {@code last} had before the drop. */
  static void requireSameTable(CommitRequest request, TableHeader last) {
    requireCondition(
        MigrationSources.findSource(last).stream()
            .allMatch(source -> source.getPhase() == MigrationSource.Phase.ADOPTED),
        "A table that was dropped before its adoption cannot be undropped; migrate it again");
    requireCondition(
        request.getCreation().getDefinition().equals(last.getDefinition()),
        "An undrop must have the definition of version=%d",
        last.getVersion());
    requireCondition(
        request.getRecord().getEntry().getUndrop().equals(TableVersion.describeUndrop(last)),
        "An undrop must have the imports of version=%d",
        last.getVersion());
  }

  private static void validateNaming(TableNaming naming, CommitRequest request) {
    requireCondition(
        naming.getDirectory().equals(request.getTable())
            && naming.getRenameCount() == request.getRenameCount() + 1
            && TableNames.normalizeName(naming.getName()).equals(naming.getName()),
        "The naming of directory=%s needs that directory, a normalized name and renameCount=%d",
        request.getTable(),
        request.getRenameCount() + 1);
  }
}
