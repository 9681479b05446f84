package io.tablelog.simulator.s3;

import io.tablelog.simulator.object.S3Error;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** An element of an XML request body. */
record XmlElement(Element element) {
  static XmlElement parseDocument(byte[] xml) {
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      DocumentBuilder builder = factory.newDocumentBuilder();
      builder.setErrorHandler(new DefaultHandler());
      return new XmlElement(builder.parse(new ByteArrayInputStream(xml)).getDocumentElement());
    } catch (SAXException | IOException e) {
      throw S3Error.MALFORMED_XML.createException("The body is not valid XML: " + e.getMessage());
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException(e);
    }
  }

  List<XmlElement> getChildren(String name) {
    List<XmlElement> children = new ArrayList<>();
    for (Node node = element.getFirstChild(); node != null; node = node.getNextSibling()) {
      if (node instanceof Element child && name.equals(child.getLocalName())) {
        children.add(new XmlElement(child));
      }
    }
    return children;
  }

  /** Returns between 1 and {@code maxCount} children, or fails. */
  List<XmlElement> getRequiredChildren(String name, int maxCount) {
    List<XmlElement> children = getChildren(name);
    if (children.isEmpty() || children.size() > maxCount) {
      throw S3Error.MALFORMED_XML.createException(
          "Found %d %s elements; expected 1 to %d".formatted(children.size(), name, maxCount));
    }
    return children;
  }

  Optional<String> findText(String name) {
    return getChildren(name).stream().findFirst().map(child -> child.element.getTextContent());
  }

  String getText(String name) {
    return getRequiredChildren(name, 1).get(0).element.getTextContent();
  }
}
