package io.tablelog.iceberg.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.apache.iceberg.util.JsonUtil;

/** Parses the bodies of REST requests. */
public final class RequestBodies {
  private RequestBodies() {}

  /** Throws {@link IllegalArgumentException} unless {@code json} is an object. */
  public static ObjectNode parseObject(byte[] json) {
    try {
      JsonNode node = JsonUtil.mapper().readTree(json);
      checkArgument(node.isObject(), "Expected a JSON object");
      return (ObjectNode) node;
    } catch (IOException malformed) {
      throw new IllegalArgumentException("Malformed JSON: " + malformed.getMessage(), malformed);
    }
  }
}
