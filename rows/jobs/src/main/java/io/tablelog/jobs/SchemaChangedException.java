package io.tablelog.jobs;

import io.tablelog.client.TablelogException;

/** The schema changed while a job ran. Nothing is committed; run the job again. */
public final class SchemaChangedException extends TablelogException {
  private static final long serialVersionUID = 1;

  public SchemaChangedException(long version) {
    super("The schema changed in version %s while the job ran".formatted(version), null);
  }
}
