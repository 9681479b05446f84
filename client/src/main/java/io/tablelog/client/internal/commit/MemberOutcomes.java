package io.tablelog.client.internal.commit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.GroupRefusedException;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.OperationMismatchException;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.session.BatchHistory;
import io.tablelog.client.internal.session.RestoreHistory;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.message.MemberRefusal;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Turns the refusal of a group into the outcome that each failed member would have had alone. */
final class MemberOutcomes {
  private static final int CONCURRENT_VERSION_COUNT = 32;

  private final TableSession session;
  private final List<GroupedBatch> members;
  private final Map<Integer, Committed> duplicates = new ConcurrentHashMap<>();
  private final Map<Integer, RuntimeException> failures = new ConcurrentHashMap<>();

  private MemberOutcomes(TableSession session, List<GroupedBatch> members) {
    this.session = session;
    this.members = members;
  }

  /** Returns {@code commit}, with the outcomes in its {@link GroupRefusedException}, if any. */
  static CompletableFuture<Committed> resolveOutcomes(
      CompletableFuture<Committed> commit, TableSession session, List<GroupedBatch> members) {
    return Futures.recoverFailure(
        // Only copies of one request have the entry's batch id.
        commit.thenApply(committed -> new Committed(committed.version(), false)),
        GroupRefusedException.class,
        refused -> new MemberOutcomes(session, members).failWithOutcomes(refused.getRefusal()));
  }

  private CompletableFuture<Committed> failWithOutcomes(Refusal refusal) {
    Map<Long, List<Integer>> indexesByVersion =
        refusal.getMembersList().stream()
            .filter(MemberRefusal::hasDuplicateVersion)
            .collect(
                Collectors.groupingBy(
                    MemberRefusal::getDuplicateVersion,
                    TreeMap::new,
                    Collectors.mapping(MemberRefusal::getIndex, Collectors.toList())));
    refusal.getMembersList().stream()
        .filter(member -> !member.hasDuplicateVersion())
        .forEach(member -> failures.put(member.getIndex(), translateRefusal(member)));
    return Futures.mapConcurrently(
            List.copyOf(indexesByVersion.entrySet()),
            CONCURRENT_VERSION_COUNT,
            version -> confirmDuplicates(version.getKey(), version.getValue()))
        .thenApply(
            unused -> {
              throw new GroupRefusedException(refusal, duplicates, failures);
            });
  }

  private RuntimeException translateRefusal(MemberRefusal member) {
    return switch (member.getCauseCase()) {
      case REFUSAL -> Failures.translateRefusal(member.getRefusal());
      case INVALID -> new IllegalArgumentException(member.getInvalid());
      case DENIED -> new PermissionDeniedException(member.getDenied());
      case UNDECIDED, DUPLICATE_VERSION, CAUSE_NOT_SET ->
          Failures.createUnknownOutcome(new TablelogException(member.getUndecided(), null));
    };
  }

  /** Reads the original entry and the restores once for all members that {@code version} holds. */
  private CompletableFuture<Void> confirmDuplicates(long version, List<Integer> indexes) {
    return BatchHistory.readEntry(session.getService(), session.getDirectory(), version)
        .thenAcceptBoth(
            RestoreHistory.findUndoingRestore(
                session.getService(), session.getDirectory(), version),
            (original, restore) -> compareMembers(original.getEntry(), restore, indexes))
        .exceptionallyCompose(
            failure -> {
              RuntimeException unknown = Failures.translateConfirmationFailure(failure);
              indexes.forEach(index -> failures.put(index, unknown));
              return completedFuture(null);
            });
  }

  private void compareMembers(Entry entry, OptionalLong restore, List<Integer> indexes) {
    Map<BatchId, GroupMember> originals =
        Maps.uniqueIndex(
            BatchHistory.listBatches(entry), batch -> BatchId.fromMember(batch).withSourceId(""));
    long version = entry.getVersion();
    for (int index : indexes) {
      if (entry.getData().hasSource()) {
        duplicates.put(index, new Committed(version, true));
        continue;
      }
      BatchId batch = members.get(index).getBatch();
      GroupMember member = members.get(index).toProto();
      GroupMember original = requireNonNull(originals.get(batch.withSourceId("")));
      try {
        BatchHistory.checkOperation(batch, member.getOperation(), original.getOperation(), version);
        duplicates.put(
            index,
            member.getRequestId() != 0 && member.getRequestId() == original.getRequestId()
                ? new Committed(version, false)
                : BatchHistory.describeDuplicate(session.getName(), batch, version, restore));
      } catch (OperationMismatchException mismatch) {
        failures.put(index, mismatch);
      }
    }
  }
}
