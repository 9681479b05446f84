package io.tablelog.core.commit;

import static io.tablelog.core.commit.Refusals.requireCondition;

import io.tablelog.core.batch.SourceIds;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.ConsumedUpload;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.Predecessor;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.message.MemberRefusal;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.EntryBatches;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.StateTransition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the members and the predecessors of one request in one round. Each member is checked as if
 * the earlier members that failed were absent, so the remaining ones form an acceptable group.
 */
final class GroupCheck {
  private final PendingCommit pending;
  private final Entry entry;
  private final BatchTracker loggedBatches;
  private final AcceptedBatches roundBatches;
  private final StateTransition state;
  private final AcceptedBatches groupBatches = new AcceptedBatches();
  private final Set<Upload> fileUploads = new HashSet<>();
  private final Set<Upload> inputUploads = new HashSet<>();
  private final List<MemberRefusal> refusals = new ArrayList<>();
  private boolean hasCommittedMember;
  private long maxPredecessorVersion;

  /** {@code loggedBatches} must need no lookup for the request. */
  GroupCheck(
      PendingCommit pending,
      BatchTracker loggedBatches,
      AcceptedBatches roundBatches,
      StateTransition state) {
    this.pending = pending;
    this.entry = pending.request.getRecord().getEntry();
    this.loggedBatches = loggedBatches;
    this.roundBatches = roundBatches;
    this.state = state;
  }

  /**
   * Returns the request's refusal, or null.
   *
   * @param header the header before the round
   * @param entryRefusal what the rules for any entry found. Only a committed member outranks it.
   */
  @Nullable Refusal checkGroup(
      LoadedCommit commit, TableHeader header, @Nullable Refusal entryRefusal) {
    for (ConsumedUpload upload : commit.record().getEntry().getData().getUploadsList()) {
      fileUploads.add(new Upload(upload.getLeaseId(), upload.getNumber()));
    }
    List<BatchRecord> batches = EntryBatches.listRecords(entry, header);
    Refusal refusal =
        entryRefusal == null && entry.hasPredecessor()
            ? checkCommittedPredecessor(batches.get(0).getKey(), entry.getPredecessor())
            : entryRefusal;
    groupBatches.addBatch(batches.get(0));
    for (int index = 0; index < entry.getMembersCount(); index++) {
      addMember(index, batches.get(index + 1));
    }
    if (refusal != null && !hasCommittedMember) {
      return refusal;
    }
    return refusals.isEmpty()
        ? Predecessors.checkReadVersion(maxPredecessorVersion, pending.request.getReadVersion())
        : Refusals.createRefusal(
                Refusal.Reason.MEMBERS_REFUSED,
                "%d of the group's %d members cannot commit in it; nothing was committed",
                refusals.size(),
                entry.getMembersCount())
            .toBuilder()
            .addAllMembers(refusals)
            .build();
  }

  private void addMember(int index, BatchRecord batch) {
    GroupMember member = entry.getMembers(index);
    MemberRefusal.Builder refusal;
    try {
      refusal = checkMember(member, batch.getKey());
    } catch (IllegalArgumentException failure) {
      refusal = MemberRefusal.newBuilder().setInvalid(String.valueOf(failure.getMessage()));
    } catch (ServiceException failure) {
      String message = String.valueOf(failure.getMessage());
      refusal =
          switch (failure.getCode()) {
            case INVALID_REQUEST -> MemberRefusal.newBuilder().setInvalid(message);
            case PERMISSION_DENIED -> MemberRefusal.newBuilder().setDenied(message);
            default -> throw failure;
          };
    }
    if (refusal == null) {
      groupBatches.addBatch(batch);
      inputUploads.addAll(listUploads(member));
    } else {
      refusals.add(refusal.setIndex(index).build());
    }
  }

  private MemberRefusal.@Nullable Builder checkMember(GroupMember member, BatchKey key) {
    RequestValidator.validateMember(member);
    BatchRecord adopted = MigrationSources.findAdoptedBatch(key, state.getHeader());
    BatchRecord original = adopted != null ? adopted : findCommittedBatch(key);
    if (original != null) {
      hasCommittedMember = true;
      return SourceIds.findMismatch(original, member.getSourceId())
          .map(MemberRefusal.newBuilder()::setRefusal)
          .orElseGet(() -> MemberRefusal.newBuilder().setDuplicateVersion(original.getVersion()));
    }
    NamingRules.checkAuthorizedName(
        member.getAuthorizedName(), pending.request.getTable(), state.getHeader());
    BatchIdRule.checkWriterId(member.getWriterId(), state.getHeader());
    Refusal refusal = checkLease(member);
    if (refusal != null) {
      return MemberRefusal.newBuilder().setRefusal(refusal);
    }
    if (groupBatches.findBatch(key) != null
        || listUploads(member).stream().anyMatch(inputUploads::contains)) {
      return MemberRefusal.newBuilder()
          .setUndecided("An earlier member of its group has the same batch id or upload");
    }
    return member.hasPredecessor() ? checkPredecessor(key, member.getPredecessor()) : null;
  }

  private @Nullable BatchRecord findCommittedBatch(BatchKey key) {
    BatchRecord logged = loggedBatches.findStatus(key, pending.batchLookups).original();
    return logged != null ? logged : roundBatches.findBatch(key);
  }

  private @Nullable Refusal checkLease(GroupMember member) {
    if (member.getLeaseId() == 0) {
      return null;
    }
    LeaseAccess.checkMember(pending.request, member, state);
    Refusal refusal = RecordRules.checkOpen(member.getLeaseId(), state);
    for (Upload upload : listUploads(member)) {
      requireCondition(
          !fileUploads.contains(upload),
          "upload=%d of leaseId=%d holds files of the entry, so it cannot be a member's input",
          upload.number(),
          upload.leaseId());
      refusal = refusal != null ? refusal : RecordRules.checkUpload(upload, state);
    }
    return refusal;
  }

  private MemberRefusal.@Nullable Builder checkPredecessor(BatchKey key, Predecessor predecessor) {
    BatchRecord earlierMember = groupBatches.findHighestBatch(key);
    if (earlierMember != null
        && earlierMember.equals(BatchTracker.selectHigher(earlierMember, findHighestBatch(key)))) {
      // That member has not committed, so a mismatch with it is not final.
      return Predecessors.checkPredecessor(key, predecessor, earlierMember) == null
          ? null
          : MemberRefusal.newBuilder()
              .setUndecided(
                  "It would follow an earlier member of its group that is not its predecessor");
    }
    Refusal refusal = checkCommittedPredecessor(key, predecessor);
    return refusal == null ? null : MemberRefusal.newBuilder().setRefusal(refusal);
  }

  private @Nullable Refusal checkCommittedPredecessor(BatchKey key, Predecessor predecessor) {
    BatchRecord highest = findHighestBatch(key);
    if (highest == null) {
      long position = MigrationSources.getStreamPosition(key, state.getHeader());
      highest =
          MigrationSources.findAdoptedBatch(
              key.toBuilder().setBatchNumber(position).build(), state.getHeader());
    }
    if (highest != null
        && !predecessor.getIsUpperBound()
        && !pending.precedingVersions.contains(highest.getVersion())) {
      maxPredecessorVersion = Math.max(maxPredecessorVersion, highest.getVersion());
    }
    return Predecessors.checkPredecessor(key, predecessor, highest);
  }

  private @Nullable BatchRecord findHighestBatch(BatchKey key) {
    return BatchTracker.selectHigher(
        loggedBatches.findHighestBatch(key), roundBatches.findHighestBatch(key));
  }

  private static List<Upload> listUploads(GroupMember member) {
    return member.getUploadNumbersList().stream()
        .map(number -> new Upload(member.getLeaseId(), number))
        .toList();
  }
}
