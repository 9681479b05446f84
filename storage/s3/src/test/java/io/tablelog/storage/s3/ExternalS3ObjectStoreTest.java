package io.tablelog.storage.s3;

import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.ObjectStoreContract;
import java.util.UUID;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/**
 * Runs the contract against the service that the {@code AWS_*} variables name. It leaves objects
 * under the {@code s3://} location in {@code TABLELOG_TEST_S3_LOCATION}.
 */
@EnabledIfEnvironmentVariable(named = "TABLELOG_TEST_S3_LOCATION", matches = "s3://.+")
class ExternalS3ObjectStoreTest extends ObjectStoreContract {
  @Override
  protected ObjectStore createStore() {
    return ObjectStores.openStore(
        System.getenv("TABLELOG_TEST_S3_LOCATION") + "/" + UUID.randomUUID());
  }
}
