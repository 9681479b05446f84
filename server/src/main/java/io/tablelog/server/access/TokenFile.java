package io.tablelog.server.access;

import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The policy in a file, so that tokens can be added and revoked without a restart. */
public final class TokenFile {
  private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);

  private final Path file;
  private volatile AccessPolicy policy;
  private String lastError = "";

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

  /** Reads the file again. If it is not valid, the previous policy stays. */
  public synchronized void reloadPolicy() {
    try {
      policy = policy.reloadFile(file);
      lastError = "";
    } catch (IllegalArgumentException invalid) {
      String error = String.valueOf(invalid.getMessage());
      if (!error.equals(lastError)) {
        LOG.atError().addKeyValue("error", error).log("Keeping the previous tokens");
      }
      lastError = error;
    }
  }
}
