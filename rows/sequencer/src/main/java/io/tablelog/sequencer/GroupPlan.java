package io.tablelog.sequencer;

import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.sequencer.index.KeySearch;
import java.util.List;

/** The work of a group that stays valid for as long as its members and the definition do. */
final class GroupPlan {
  final List<WaitingBatch> members;
  final GroupChanges changes;
  final Predicate keyPredicate;
  final KeySearch search;
  final GroupFiles files;

  GroupPlan(
      SequencerContext context,
      Transaction transaction,
      List<WaitingBatch> members,
      List<ChangeBatch> batches) {
    TableDefinition definition = transaction.getDefinition();
    this.members = List.copyOf(members);
    changes = new GroupChanges(definition, batches);
    keyPredicate = changes.computeReadPredicate();
    search = context.index().startSearch(definition, changes.getKeys());
    files = new GroupFiles(context, changes, transaction.getFileAllocator());
  }
}
