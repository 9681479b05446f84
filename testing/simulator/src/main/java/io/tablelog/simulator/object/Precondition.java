package io.tablelog.simulator.object;

import io.tablelog.simulator.replication.Value;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The {@code If-Match} and {@code If-None-Match} headers of a write. */
public record Precondition(@Nullable String ifMatch, @Nullable String ifNoneMatch) {
  public static final Precondition NONE = new Precondition(null, null);

  public boolean isConditional() {
    return ifMatch != null || ifNoneMatch != null;
  }

  boolean isSatisfied(Value value) {
    Optional<StoredObject> current = StoredObject.decodeValue(value);
    return (ifMatch == null || (current.isPresent() && current.get().matchesEtag(ifMatch)))
        && (ifNoneMatch == null || current.isEmpty() || !current.get().matchesEtag(ifNoneMatch));
  }

  /** Returns the error for a value that does not satisfy this precondition. */
  S3Exception createFailure(ObjectName name, Value value) {
    return value.isPresent()
        ? S3Error.PRECONDITION_FAILED.createException("The precondition does not hold for " + name)
        : S3Error.NO_SUCH_KEY.createException("Object %s does not exist".formatted(name));
  }
}
