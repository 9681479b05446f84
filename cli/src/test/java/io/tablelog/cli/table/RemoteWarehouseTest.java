package io.tablelog.cli.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RemoteWarehouseTest {
  @Test
  void inheritsNoVariableThatWouldOutrankAnOverride() {
    Map<String, String> environment =
        RemoteWarehouse.resolveEnvironment(
            Map.of(
                "AWS_REGION", "us-east-1",
                "AWS_ACCESS_KEY_ID", "primary",
                "TABLELOG_S3_ENDPOINTS", "http://primary.invalid",
                "TABLELOG_REMOTE_AWS_PROFILE", "standby",
                "TABLELOG_REMOTE_AWS_ENDPOINT_URL", "http://standby.invalid"));

    assertThat(environment)
        .containsEntry("AWS_REGION", "us-east-1")
        .containsEntry("AWS_PROFILE", "standby")
        .containsEntry("AWS_ENDPOINT_URL", "http://standby.invalid")
        .doesNotContainKeys("AWS_ACCESS_KEY_ID", "TABLELOG_S3_ENDPOINTS");
  }
}
