package io.tablelog.simulator.fault;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.errorprone.annotations.Immutable;
import java.util.Arrays;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** The latency and per-request bandwidth of a real store. */
public enum LatencyProfile {
  NONE(Distribution.ZERO, Distribution.ZERO, Distribution.ZERO, Long.MAX_VALUE, Long.MAX_VALUE, 0),
  S3_STANDARD(
      new Distribution(60, 137),
      new Distribution(27, 113),
      new Distribution(250, 1000),
      45_000_000,
      90_000_000,
      0.002),
  /** {@link #S3_STANDARD} with the request limits of prefixes that S3 has not partitioned yet. */
  S3_THROTTLED(S3_STANDARD),
  S3_EXPRESS(
      new Distribution(15, 35),
      new Distribution(3, 10),
      new Distribution(20, 60),
      90_000_000,
      150_000_000,
      0);

  private static final double MIN_STALL_MILLIS = 300;
  private static final double MAX_STALL_MILLIS = 1500;

  private final Distribution write;
  private final Distribution read;
  private final Distribution list;
  final long uploadBytesPerSecond;
  final long downloadBytesPerSecond;
  private final double stallRatio;

  /** A log-normal distribution. */
  @Immutable
  private record Distribution(double medianMillis, double p99Millis) {
    static final Distribution ZERO = new Distribution(0, 0);
    private static final double P99_STANDARD_SCORE = 2.3263;

    double drawMillis(RandomGenerator random) {
      return medianMillis == 0
          ? 0
          : medianMillis
              * Math.pow(p99Millis / medianMillis, random.nextGaussian() / P99_STANDARD_SCORE);
    }
  }

  LatencyProfile(
      Distribution write,
      Distribution read,
      Distribution list,
      long uploadBytesPerSecond,
      long downloadBytesPerSecond,
      double stallRatio) {
    this.write = write;
    this.read = read;
    this.list = list;
    this.uploadBytesPerSecond = uploadBytesPerSecond;
    this.downloadBytesPerSecond = downloadBytesPerSecond;
    this.stallRatio = stallRatio;
  }

  LatencyProfile(LatencyProfile base) {
    this(
        base.write,
        base.read,
        base.list,
        base.uploadBytesPerSecond,
        base.downloadBytesPerSecond,
        base.stallRatio);
  }

  /** Returns the profile with a name such as {@code s3-standard}. */
  @JsonCreator
  public static LatencyProfile parseName(String name) {
    return Arrays.stream(values())
        .filter(profile -> profile.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "Unknown latency profile '%s'; expected one of %s"
                        .formatted(name, Arrays.toString(values()))));
  }

  /** Draws the latency of one request, without transfer time. */
  public double drawLatencyMillis(RequestKind kind, RandomGenerator random) {
    Distribution distribution = kind.isWrite() ? write : kind == RequestKind.LIST ? list : read;
    double stallMillis =
        random.nextDouble() < stallRatio
            ? random.nextDouble(MIN_STALL_MILLIS, MAX_STALL_MILLIS)
            : 0;
    return distribution.drawMillis(random) + stallMillis;
  }

  /** Returns the name that {@link #parseName} accepts. */
  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
