package io.tablelog.core.commit;

import com.google.errorprone.annotations.FormatMethod;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.service.ServiceException;
import org.jspecify.annotations.Nullable;

/** Creates the negative answers to a commit request. */
final class Refusals {
  private Refusals() {}

  @FormatMethod
  static Refusal createRefusal(Refusal.Reason reason, String format, Object... arguments) {
    return Refusal.newBuilder().setReason(reason).setMessage(format.formatted(arguments)).build();
  }

  /** Rejects a malformed request unless {@code condition} holds. */
  @FormatMethod
  static void requireCondition(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new ServiceException(
          ServiceException.Code.INVALID_REQUEST, format.formatted(arguments));
    }
  }
}
