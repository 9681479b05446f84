package io.tablelog.verification;

import io.tablelog.client.PreviousBatch;
import io.tablelog.core.format.GroupMember;
import io.tablelog.verification.ReferenceModel.Intent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks each committed batch of a stream against the conditions that its writer gave it. */
final class GroupModel {
  /** {@code predecessor} is null, and {@code leaseId} is 0, if the batch has none. */
  record Conditions(
      String principal,
      PreviousBatch predecessor,
      boolean hasIncreasingNumber,
      long leaseId,
      List<Long> uploadNumbers) {}

  private final EventLoop loop;
  private final ProtectionModel protection;
  private final Map<Intent, Conditions> conditionsByIntent = new HashMap<>();
  private final Set<List<Long>> consumedInputs = new HashSet<>();

  GroupModel(EventLoop loop, ProtectionModel protection) {
    this.loop = loop;
    this.protection = protection;
  }

  void registerConditions(Intent intent, Conditions conditions) {
    conditionsByIntent.put(intent, conditions);
  }

  boolean hasPredecessor(Intent intent) {
    return conditionsByIntent.containsKey(intent)
        && conditionsByIntent.get(intent).predecessor() != null;
  }

  void checkPredecessor(Intent intent, PreviousBatch highest) {
    loop.checkInvariant(
        conditionsByIntent.get(intent).predecessor().equals(highest),
        "a batch was committed after another batch than its predecessor",
        intent.label,
        highest);
  }

  boolean hasIncreasingNumber(Intent intent) {
    return conditionsByIntent.containsKey(intent)
        && conditionsByIntent.get(intent).hasIncreasingNumber();
  }

  void applyMember(GroupMember member, Intent intent, long version) {
    Conditions conditions = conditionsByIntent.get(intent);
    loop.checkInvariant(!intent.refused, "a refused member was committed", intent.label);
    intent.committed = true;
    loop.checkInvariant(
        member.getPrincipal().equals(conditions.principal()),
        "a member has another principal than its writer",
        intent.label);
    loop.checkInvariant(
        conditions.leaseId() == 0 || protection.isLeaseOpen(conditions.leaseId()),
        "a member was committed under a closed lease",
        intent.label);
    for (long number : conditions.uploadNumbers()) {
      protection.renewLease(conditions.leaseId());
      protection.consumeInput(conditions.leaseId(), number, version);
      loop.checkInvariant(
          consumedInputs.add(List.of(conditions.leaseId(), number)),
          "an input was consumed twice",
          intent.label);
    }
  }
}
