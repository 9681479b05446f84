package io.tablelog.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.state.LeaseHolders;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredPrincipalsTest {
  @TempDir private Path directory;

  @Test
  void learnsThePrincipalThatAnotherServerStoresLater() throws IOException {
    ObjectStore warehouse = new MemoryObjectStore(InstantSource.system());
    TokenFile tokens = createTokenFile("first");
    StoredPrincipals principals = new StoredPrincipals(warehouse, tokens);
    principals.mergePrincipals().join();

    new StoredPrincipals(warehouse, createTokenFile("second")).mergePrincipals().join();
    principals.mergePrincipals().join();

    assertThat(tokens.getPolicy().getPrincipals()).containsValues("first", "second");
  }

  private TokenFile createTokenFile(String principal) throws IOException {
    String json =
        "[{\"principal\": \"%s\", \"token_sha256\": \"%s\", \"rights\": {}}]"
            .formatted(principal, LeaseHolders.hashToken(principal));
    return new TokenFile(Files.writeString(directory.resolve(principal), json));
  }
}
