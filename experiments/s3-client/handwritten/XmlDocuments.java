package handwritten;

import io.tablelog.storage.StorageException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** Reads and writes the XML bodies of the S3 API. */
final class XmlDocuments {
  private XmlDocuments() {}

  /** Returns the root element of a successful response, which must be {@code expectedRootName}. */
  static Element parseResponse(S3Response response, String expectedRootName) {
    // Some services keep a slow response alive with whitespace before the XML declaration.
    String body = new String(response.requireSuccess().body(), StandardCharsets.UTF_8).strip();
    Element root;
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      // Every node is visited, and deferred nodes cost more to expand than to build at once.
      factory.setFeature("http://apache.org/xml/features/dom/defer-node-expansion", false);
      DocumentBuilder builder = factory.newDocumentBuilder();
      builder.setErrorHandler(new DefaultHandler());
      root =
          builder
              .parse(new ByteArrayInputStream(body.getBytes(StandardCharsets.UTF_8)))
              .getDocumentElement();
    } catch (ParserConfigurationException | SAXException | IOException e) {
      throw new StorageException(response.requestName() + " returned invalid XML: " + e, true, e);
    }
    // S3 reports some failures in the body of a response with status 200.
    if (!root.getTagName().equals(expectedRootName)) {
      throw new StorageException(
          "%s returned <%s>, expected <%s>: %s"
              .formatted(
                  response.requestName(),
                  root.getTagName(),
                  expectedRootName,
                  root.getTextContent()),
          true);
    }
    return root;
  }

  static List<Element> findChildren(Element parent, String name) {
    List<Element> children = new ArrayList<>();
    for (Node node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
      if (node instanceof Element element && element.getTagName().equals(name)) {
        children.add(element);
      }
    }
    return children;
  }

  static String getChildText(Element parent, String name) {
    List<Element> children = findChildren(parent, name);
    if (children.isEmpty()) {
      throw new StorageException(
          "S3 response element <%s> has no <%s>".formatted(parent.getTagName(), name), false);
    }
    return children.get(0).getTextContent();
  }

  /**
   * Writes a document with one {@code itemName} element per map of field names to texts, followed
   * by {@code rootFields}.
   */
  static byte[] writeItems(
      String rootName,
      String itemName,
      List<Map<String, String>> items,
      Map<String, String> rootFields) {
    StringWriter output = new StringWriter();
    try {
      XMLStreamWriter writer = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(output);
      writer.writeStartElement(rootName);
      writer.writeDefaultNamespace("http://s3.amazonaws.com/doc/2006-03-01/");
      for (Map<String, String> item : items) {
        writer.writeStartElement(itemName);
        writeFields(writer, item);
        writer.writeEndElement();
      }
      writeFields(writer, rootFields);
      writer.writeEndDocument();
      writer.close();
    } catch (XMLStreamException e) {
      throw new IllegalStateException("Cannot write the XML element " + rootName, e);
    }
    return output.toString().getBytes(StandardCharsets.UTF_8);
  }

  private static void writeFields(XMLStreamWriter writer, Map<String, String> fields)
      throws XMLStreamException {
    for (Map.Entry<String, String> field : fields.entrySet()) {
      writer.writeStartElement(field.getKey());
      writer.writeCharacters(field.getValue());
      writer.writeEndElement();
    }
  }
}
