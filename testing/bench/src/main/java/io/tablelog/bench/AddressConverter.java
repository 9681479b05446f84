package io.tablelog.bench;

import com.google.common.net.HostAndPort;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses an option of the form {@code HOST:PORT}. */
final class AddressConverter implements ITypeConverter<HostAndPort> {
  @Override
  public HostAndPort convert(String text) {
    HostAndPort address = HostAndPort.fromString(text);
    if (!address.hasPort()) {
      throw new TypeConversionException("'%s' must have the form HOST:PORT".formatted(text));
    }
    return address;
  }
}
