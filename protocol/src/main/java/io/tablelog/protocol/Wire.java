package io.tablelog.protocol;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Enums;
import com.google.common.base.Throwables;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.storage.ObjectStore;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;

/** The headers, limits and error encoding that clients and servers share. */
public final class Wire {
  /** The largest request. Long file lists are staged in storage, and do not count. */
  public static final int MAX_REQUEST_BYTE_COUNT = 4 << 20;

  /** The limit on the values of a batch for a server's sequencer. A larger one would stall it. */
  public static final int MAX_BATCH_VALUE_BYTE_COUNT = 32 << 20;

  /** A batch with a larger encoding is uploaded, so that it takes no memory of a server. */
  public static final int MAX_INLINE_BATCH_BYTE_COUNT = 500 << 10;

  /** The header that carries {@link #BEARER_PREFIX} and the token. */
  public static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  public static final String BEARER_PREFIX = "Bearer ";

  /** The header with the client's {@link #identifyWarehouse}, in UTF-8. */
  public static final Metadata.Key<byte[]> WAREHOUSE =
      Metadata.Key.of("tablelog-warehouse-bin", Metadata.BINARY_BYTE_MARSHALLER);

  /** The header with the request's table, by which a server admits it before decoding. */
  public static final Metadata.Key<String> TABLE =
      Metadata.Key.of("tablelog-table", Metadata.ASCII_STRING_MARSHALLER);

  /** The header that marks a commit which only renews a lease. */
  public static final Metadata.Key<String> RENEWAL =
      Metadata.Key.of("tablelog-renewal", Metadata.ASCII_STRING_MARSHALLER);

  /** The response header, or trailer of a failure, with the client's window for such requests. */
  public static final Metadata.Key<String> WINDOW =
      Metadata.Key.of("tablelog-window", Metadata.ASCII_STRING_MARSHALLER);

  private static final Metadata.Key<String> CODE =
      Metadata.Key.of("tablelog-code", Metadata.ASCII_STRING_MARSHALLER);

  /** The description travels in a trailer, percent-encoded, and trailers are limited to 8 KiB. */
  private static final int MAX_DESCRIPTION_LENGTH = 700;

  private Wire() {}

  /**
   * Returns the location that a client and its servers must agree on. Otherwise the client would
   * commit paths of files that it has written elsewhere.
   */
  public static String identifyWarehouse(ObjectStore warehouse) {
    String location = warehouse.getLocation("");
    try {
      return location.startsWith("/")
          ? new File(location).getCanonicalPath()
          : CharMatcher.is('/').trimTrailingFrom(location);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns the status with which a server reports {@code failure}. */
  public static StatusRuntimeException encodeFailure(ServiceException failure) {
    Status status =
        switch (failure.getCode()) {
          case INVALID_REQUEST -> Status.INVALID_ARGUMENT;
          case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
          case VERSION_UNAVAILABLE -> Status.OUT_OF_RANGE;
          case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
          case STORAGE_UNAVAILABLE, SERVER_UNAVAILABLE -> Status.UNAVAILABLE;
          case CANCELLED -> Status.CANCELLED;
          case INTERNAL -> Status.INTERNAL;
        };
    Metadata trailers = new Metadata();
    trailers.put(CODE, failure.getCode().name());
    return status
        .withDescription(
            Ascii.truncate(String.valueOf(failure.getMessage()), MAX_DESCRIPTION_LENGTH, "..."))
        .asRuntimeException(trailers);
  }

  /** Decodes a failed call. One that the server did not report itself is a transport error. */
  public static ServiceException decodeFailure(Throwable failure) {
    Metadata trailers = Status.trailersFromThrowable(failure);
    String codeName = trailers == null ? null : trailers.get(CODE);
    if (codeName == null) {
      Throwable rootCause = Throwables.getRootCause(failure);
      return new ServiceException(
          Code.SERVER_UNAVAILABLE,
          Objects.requireNonNullElse(rootCause.getMessage(), rootCause.toString()),
          failure);
    }
    return new ServiceException(
        Enums.getIfPresent(Code.class, codeName).or(Code.INTERNAL),
        String.valueOf(Status.fromThrowable(failure).getDescription()));
  }
}
