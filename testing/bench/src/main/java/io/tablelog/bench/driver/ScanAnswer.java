package io.tablelog.bench.driver;

import io.tablelog.bench.history.FileDigest;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a scan.
 *
 * @param digestSupplier digests the files, which the caller does after it has timed the call. It
 *     returns null if {@code version} has expired.
 */
public record ScanAnswer(long version, Supplier<@Nullable FileDigest> digestSupplier) {}
