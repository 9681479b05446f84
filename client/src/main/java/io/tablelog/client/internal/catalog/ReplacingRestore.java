package io.tablelog.client.internal.catalog;

import com.google.common.collect.Maps;
import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.Snapshot;
import io.tablelog.client.internal.commit.RestoreJob;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.core.lease.LeaseTarget;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.schema.TableProperties;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Restores a version of an earlier incarnation. Its files have the field ids of its own definition,
 * so the restore replaces the table of {@code session} by that definition and those files.
 */
public record ReplacingRestore(AsyncCatalog catalog, TableSession session, Snapshot target) {
  /** A restore must not weaken these policies, so they keep their current values. */
  private static final Set<String> POLICY_KEYS =
      Set.of(
          TableProperties.RETENTION,
          TableProperties.ERASURE_DEADLINE,
          TableProperties.REQUIRE_BATCH_ID);

  public CompletableFuture<Committed> commitRestore(BatchId batch) {
    return session
        .readSnapshot(ReadRequest.newBuilder())
        .thenCompose(
            head ->
                target
                    .getSession()
                    .sendRead(
                        ReadRequest.newBuilder()
                            .setVersion(target.getVersion())
                            .setIncludesUndrop(true))
                    .thenCompose(
                        restored ->
                            replaceTable(selectPolicies(head.getDefinition()), restored, batch)));
  }

  private CompletableFuture<Committed> replaceTable(
      Map<String, String> policies, ReadResponse restored, BatchId batch) {
    TableDefinition definition =
        target
            .getDefinition()
            .applyChanges(
                POLICY_KEYS.stream().map(SchemaChange::removeProperty).toArray(SchemaChange[]::new))
            .withStoredProperties(policies);
    CommitRequest.Builder request =
        CommitRequest.newBuilder().setRenameCount(restored.getNaming().getRenameCount());
    request
        .getCreationBuilder()
        .setDefinition(TableDefinitionCodec.encodeDefinition(definition))
        .setReplacedIncarnation(session.getIncarnation());
    request.getRecordBuilder().getEntryBuilder().setRestoredTable(restored.getRestoredTable());
    TableSession creation =
        catalog.createSession(
            session.getName(),
            new LeaseTarget(
                session.getScheduler(),
                session.getService(),
                session.getDirectory(),
                TableSession.NO_INCARNATION),
            0,
            0,
            definition);
    DefinitionCheck check =
        current ->
            selectPolicies(current).equals(policies)
                ? Optional.empty()
                : Optional.of("A property changed during the restore; run it again");
    return new RestoringCreation(
            catalog, target.getSession(), target.getVersion(), creation, RestoreJob.OPERATION)
        .commitFiles(request.build(), Optional.of(batch), check);
  }

  private static Map<String, String> selectPolicies(TableDefinition definition) {
    return Map.copyOf(Maps.filterKeys(definition.getProperties(), POLICY_KEYS::contains));
  }
}
