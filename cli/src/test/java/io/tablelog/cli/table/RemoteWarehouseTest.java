package io.tablelog.cli.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RemoteWarehouseTest {
  @Test
  void usesOnlyTheServersThatAreSetForTheOtherWarehouse() {
    assertThat(RemoteWarehouse.resolveEnvironment(Map.of("TABLELOG_SERVERS", "standby:1")))
        .doesNotContainKey("TABLELOG_SERVERS");
    assertThat(
            RemoteWarehouse.resolveEnvironment(
                Map.of(
                    "TABLELOG_WAREHOUSE", "s3://standby/warehouse",
                    "TABLELOG_SERVERS", "standby:1",
                    "TABLELOG_REMOTE_TABLELOG_SERVERS", "primary:1")))
        .containsEntry("TABLELOG_SERVERS", "primary:1")
        .doesNotContainKey("TABLELOG_WAREHOUSE");
  }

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
