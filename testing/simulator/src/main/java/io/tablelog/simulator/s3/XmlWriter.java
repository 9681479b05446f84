package io.tablelog.simulator.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.simulator.http.Response;
import java.io.StringWriter;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Builds an XML response. */
final class XmlWriter {
  private static final XMLOutputFactory FACTORY = XMLOutputFactory.newDefaultFactory();
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss'.000Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private final StringWriter text = new StringWriter();
  private final XMLStreamWriter writer;

  private interface WriteAction {
    void writeXml() throws XMLStreamException;
  }

  XmlWriter(String rootName) {
    try {
      writer = FACTORY.createXMLStreamWriter(text);
      writer.writeStartDocument("UTF-8", "1.0");
      writer.writeStartElement(rootName);
      if (!rootName.equals("Error")) {
        writer.writeDefaultNamespace("http://s3.amazonaws.com/doc/2006-03-01/");
      }
    } catch (XMLStreamException e) {
      throw new IllegalStateException(e);
    }
  }

  @CanIgnoreReturnValue
  XmlWriter startElement(String name) {
    return runAction(() -> writer.writeStartElement(name));
  }

  @CanIgnoreReturnValue
  XmlWriter endElement() {
    return runAction(writer::writeEndElement);
  }

  @CanIgnoreReturnValue
  XmlWriter addElement(String name, Object value) {
    return startElement(name).runAction(() -> writeText(value.toString())).endElement();
  }

  /** Adds a time in whole seconds, which is S3's resolution and that of {@code Last-Modified}. */
  @CanIgnoreReturnValue
  XmlWriter addTime(String name, long epochMillis) {
    return addElement(name, TIME_FORMAT.format(Instant.ofEpochMilli(epochMillis)));
  }

  Response createResponse(int status) {
    runAction(writer::writeEndDocument).runAction(writer::flush);
    return Response.createWithContent(status, "application/xml", text.toString().getBytes(UTF_8));
  }

  /** Writes control characters as references, since a parser turns a literal CR into LF. */
  private void writeText(String value) throws XMLStreamException {
    int start = 0;
    for (int index = 0; index < value.length(); index++) {
      if (value.charAt(index) < ' ') {
        writer.writeCharacters(value.substring(start, index));
        writer.writeEntityRef("#" + (int) value.charAt(index));
        start = index + 1;
      }
    }
    writer.writeCharacters(value.substring(start));
  }

  @CanIgnoreReturnValue
  private XmlWriter runAction(WriteAction action) {
    try {
      action.writeXml();
      return this;
    } catch (XMLStreamException e) {
      throw new IllegalStateException(e);
    }
  }
}
