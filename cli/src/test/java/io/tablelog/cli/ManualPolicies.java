package io.tablelog.cli;

import com.google.common.base.Splitter;
import io.tablelog.cli.framework.Json;
import io.tablelog.testing.MinioServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Converts the table of roles in docs/reference/operations.md to policies that MinIO enforces. */
public final class ManualPolicies {
  private static final String BUCKET_ARN = "arn:aws:s3:::" + MinioServer.BUCKET;
  private static final Pattern CODE_SPAN = Pattern.compile("`([^`]+)`");

  private ManualPolicies() {}

  /**
   * Returns the variables of a client that assumes {@code role}, whose policy also denies writes
   * without SSE-KMS.
   *
   * @param role the start of a row of the table
   * @param tableName replaces {@code T} in the table
   */
  public static Map<String, String> createEnvironment(
      MinioServer server, String role, String tableName) throws IOException {
    List<Object> statements = listStatements(role, tableName);
    statements.add(
        Map.of(
            "Effect",
            "Deny",
            "Action",
            "s3:PutObject",
            "Resource",
            BUCKET_ARN + "/*",
            "Condition",
            Map.of("StringNotEquals", Map.of("s3:x-amz-server-side-encryption", "aws:kms"))));
    Map<String, String> environment = server.createEnvironment();
    environment.put("TABLELOG_WAREHOUSE", "s3://" + MinioServer.BUCKET + "/warehouse");
    environment.put("TABLELOG_S3_ROLE_ARN", "arn:aws:iam::123456789012:role/test");
    environment.put(
        "TABLELOG_S3_ROLE_POLICY",
        Json.MAPPER.writeValueAsString(Map.of("Version", "2012-10-17", "Statement", statements)));
    environment.put("TABLELOG_S3_ENCRYPTION", "SSE-KMS");
    environment.put("TABLELOG_S3_KMS_KEY_ID", MinioServer.KMS_KEY_ID);
    return environment;
  }

  private static List<Object> listStatements(String role, String tableName) throws IOException {
    List<String> actionCells = readRow("Role | `s3:");
    List<String> resourceCells = readRow(role);
    List<Object> statements = new ArrayList<>();
    for (int index = 1; index < actionCells.size(); index++) {
      String cell = resourceCells.get(index);
      List<String> resources =
          cell.equals("yes")
              ? List.of(BUCKET_ARN)
              : findCodeSpans(cell)
                  .map(pattern -> BUCKET_ARN + "/" + pattern.replace("/T/", "/" + tableName + "/"))
                  .toList();
      if (!resources.isEmpty()) {
        statements.add(
            Map.of(
                "Effect",
                "Allow",
                "Action",
                findCodeSpans(actionCells.get(index)).toList(),
                "Resource",
                resources));
      }
    }
    return statements;
  }

  private static List<String> readRow(String start) throws IOException {
    Path repository = Path.of("").toAbsolutePath();
    while (!Files.exists(repository.resolve("mvnw"))) {
      repository = repository.getParent();
    }
    String row =
        Files.readAllLines(repository.resolve("docs/reference/operations.md")).stream()
            .dropWhile(line -> !line.endsWith("# IAM"))
            .filter(line -> line.startsWith("| " + start))
            .findFirst()
            .orElseThrow();
    return Splitter.on('|').trimResults().omitEmptyStrings().splitToList(row);
  }

  private static Stream<String> findCodeSpans(String cell) {
    return CODE_SPAN.matcher(cell).results().map(match -> match.group(1));
  }
}
