package io.tablelog.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import io.tablelog.core.format.MisreadFile;
import java.util.function.Consumer;
import org.apache.iceberg.util.JsonUtil;

/**
 * The answer to a load.
 *
 * @param etag a quoted entity tag that no other response has
 * @param json a LoadTableResult
 * @param misreadFile the most severe one in its snapshots
 */
public record LoadResponse(String etag, byte[] json, MisreadFile misreadFile) {
  /** Returns a response that overrides the client's planning mode. */
  public LoadResponse selectServerPlanning() {
    return createVariant(
        "server", result -> result.putObject("config").put("scan-planning-mode", "server"));
  }

  /** Returns a response with only the snapshot that a branch refers to. */
  public LoadResponse retainCurrentSnapshot() {
    return createVariant(
        "refs",
        result -> {
          JsonNode metadata = result.get("metadata");
          Iterables.removeIf(
              metadata.get("snapshots"),
              snapshot -> !snapshot.get("snapshot-id").equals(metadata.get("current-snapshot-id")));
        });
  }

  private LoadResponse createVariant(String name, Consumer<ObjectNode> editor) {
    ObjectNode result = JsonUtil.parse(new String(json, UTF_8), node -> (ObjectNode) node);
    editor.accept(result);
    return new LoadResponse(
        '"' + name + "/" + etag.substring(1), result.toString().getBytes(UTF_8), misreadFile);
  }
}
