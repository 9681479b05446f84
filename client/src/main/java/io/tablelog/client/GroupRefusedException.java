package io.tablelog.client;

import com.google.common.collect.ImmutableSortedMap;
import io.tablelog.client.internal.Internal;
import io.tablelog.core.message.Refusal;
import java.util.Map;

/**
 * A group did not commit because of some of its members. Both maps are keyed by a member's index.
 * The members in neither can commit as a new group. Internal to Tablelog's modules.
 */
public final class GroupRefusedException extends CommitRefusedException {
  private static final long serialVersionUID = 1;

  private final Refusal refusal;
  private final ImmutableSortedMap<Integer, Committed> duplicates;
  private final ImmutableSortedMap<Integer, RuntimeException> failures;

  @Internal
  public GroupRefusedException(
      Refusal refusal,
      Map<Integer, Committed> duplicates,
      Map<Integer, RuntimeException> failures) {
    super(refusal.getMessage());
    this.refusal = refusal;
    this.duplicates = ImmutableSortedMap.copyOf(duplicates);
    this.failures = ImmutableSortedMap.copyOf(failures);
  }

  /** Returns the members that another commit holds. */
  public Map<Integer, Committed> getDuplicates() {
    return duplicates;
  }

  /**
   * Returns, for each other member that cannot be in the group, the exception of a single commit. A
   * refusal also holds for the member's copies in other groups, unless its {@linkplain
   * PredecessorException#isMissing predecessor is missing}. A rejection as invalid or unauthorized
   * holds only for one copy of the request. A member that collides with an earlier one has an
   * unknown outcome, which a later group decides.
   */
  public Map<Integer, RuntimeException> getFailures() {
    return failures;
  }

  @Internal
  public Refusal getRefusal() {
    return refusal;
  }
}
