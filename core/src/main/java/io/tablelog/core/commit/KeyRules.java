package io.tablelog.core.commit;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.ServiceException;

/** Keeps nulls out of the key columns that were nullable when a writer or a version began. */
final class KeyRules {
  private KeyRules() {}

  /** Throws unless the statistics of each new or restored file exclude such nulls. */
  static void checkAddedFiles(LoadedCommit commit, TableDefinitionProto definition) {
    boolean restores = commit.record().getEntry().getData().getKind() == DataChange.Kind.RESTORE;
    for (int fieldId : definition.getPrimaryKey().getPromotedFieldIdsList()) {
      BoundPredicate isNull = new BoundPredicate.IsNull(fieldId, /* negated= */ false);
      for (DataFile file : commit.getFiles().getAdded()) {
        if ((restores || !file.hasLineage()) && isNull.mayMatch(file)) {
          throw new ServiceException(
              ServiceException.Code.INVALID_REQUEST,
              "File %s may have a null in column '%s', which the primary key has made not null; remove such rows, or drop the key first"
                  .formatted(
                      file.getPhysicalPath(),
                      TableDefinitionCodec.decodeDefinition(definition)
                          .getSchema()
                          .getField(fieldId)
                          .name()));
        }
      }
    }
  }
}
