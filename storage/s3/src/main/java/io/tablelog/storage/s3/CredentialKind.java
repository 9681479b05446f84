package io.tablelog.storage.s3;

import java.util.Locale;

/** The sources of credentials, in the order of the AWS SDK's default chain. */
enum CredentialKind {
  KEYS,
  SYSTEM_PROPERTIES,
  WEB_IDENTITY,
  PROFILE,
  CONTAINER,
  INSTANCE;

  /** Returns the name in {@link Variables#CREDENTIAL_SOURCES}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
