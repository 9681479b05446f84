package io.tablelog.client.internal.support;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.log.RedactedLogException;
import io.tablelog.core.part.DamagedPartException;

/** Classifies the failures of reads that hold no pin. */
public final class MissingObjects {
  private MissingObjects() {}

  /** Returns whether a concurrent cleanup or erasure may have caused {@code failure}. */
  public static boolean isMissingObject(Throwable failure) {
    return Iterables.any(
        Throwables.getCausalChain(failure),
        cause ->
            cause instanceof DamagedPartException
                || cause instanceof RedactedLogException
                || cause instanceof VersionUnavailableException);
  }
}
