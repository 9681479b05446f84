package io.tablelog.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The policy in a file, so that tokens can be added and revoked without a restart. */
public final class TokenFile {
  private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);

  private final Path file;
  private volatile AccessPolicy policy;
  private String lastError = "";
  private @Nullable String lastInvalidText;

  /** Reads {@code file}, or throws {@link IllegalArgumentException}. */
  public TokenFile(Path file) {
    this.file = file;
    this.policy = AccessPolicy.readFile(file);
  }

  public AccessPolicy getPolicy() {
    return policy;
  }

  synchronized void addPrincipals(Map<String, String> principals, boolean isComplete) {
    policy = policy.addPrincipals(principals, isComplete);
  }

  /**
   * Reads the file again. While it is not valid, only the entries that it still has unchanged stay.
   */
  public synchronized void reloadPolicy() {
    try {
      policy = policy.reloadFile(file);
      lastError = "";
      lastInvalidText = null;
    } catch (IllegalArgumentException invalid) {
      String error = String.valueOf(invalid.getMessage());
      if (!error.equals(lastError)) {
        LOG.atError()
            .addKeyValue("error", error)
            .log("Keeping only those previous tokens whose entries are unchanged");
      }
      lastError = error;
      revokeChangedGrants();
    }
  }

  /**
   * A file that is being written, or that cannot be read, says nothing about the operator's intent.
   */
  private void revokeChangedGrants() {
    try {
      String text = new String(Files.readAllBytes(file), UTF_8);
      if (text.equals(lastInvalidText)) {
        policy = policy.retainGrants(text);
      }
      lastInvalidText = text;
    } catch (IOException unreadable) {
      lastInvalidText = null;
    }
  }
}
