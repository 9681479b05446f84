package io.tablelog.simulator.http;

import io.netty.handler.codec.DateFormatter;
import java.util.Date;

/** Converts between HTTP dates and milliseconds since the epoch. */
@SuppressWarnings("JavaUtilDate") // Netty's date codec has no java.time form.
public final class HttpDates {
  private HttpDates() {}

  public static String formatDate(long epochMillis) {
    return DateFormatter.format(new Date(epochMillis));
  }
}
