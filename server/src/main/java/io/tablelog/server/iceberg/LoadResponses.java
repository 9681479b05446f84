package io.tablelog.server.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Set;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.apache.iceberg.util.JsonUtil;

/** Encodes a LoadTableResult. */
final class LoadResponses {
  /**
   * Only pyiceberg reads this spelling. Iceberg's Java client refuses the standard one in format 2.
   */
  private static final String PYICEBERG_DEFAULT = "initial_default";

  private LoadResponses() {}

  /**
   * Returns the JSON of the response.
   *
   * @param zeroDefaultIds partition columns that imported files may lack, and in which none of them
   *     is null. For a partition value of 0, false or "", pyiceberg 0.11 returns the column's
   *     default, so these columns get that value as their default.
   */
  static byte[] encodeResponse(TableMetadata metadata, Set<Integer> zeroDefaultIds) {
    JsonNode response =
        JsonUtil.parse(
            LoadTableResponseParser.toJson(
                LoadTableResponse.builder().withTableMetadata(metadata).build()),
            node -> node);
    for (JsonNode node : response.at("/metadata/schemas/0/fields")) {
      ObjectNode field = (ObjectNode) node;
      if (zeroDefaultIds.contains(field.get("id").asInt())) {
        switch (field.get("type").asText()) {
          case "string", "binary" -> field.put(PYICEBERG_DEFAULT, "");
          case "boolean" -> field.put(PYICEBERG_DEFAULT, false);
          default -> field.put(PYICEBERG_DEFAULT, 0);
        }
      }
    }
    return response.toString().getBytes(UTF_8);
  }
}
