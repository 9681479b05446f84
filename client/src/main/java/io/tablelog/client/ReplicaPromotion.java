package io.tablelog.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.tablelog.client.internal.support.Blocking.awaitResult;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.internal.replica.Replica;
import io.tablelog.core.catalog.CatalogLog;
import io.tablelog.core.catalog.CatalogState;
import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.catalog.ReplicaClaims;
import io.tablelog.core.format.Fence;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.Promotion;
import io.tablelog.core.format.ReplicaState;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.format.TableNaming;
import io.tablelog.core.log.FormatFeature;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.RetentionObjects;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.state.ControlState;
import io.tablelog.core.state.LogPosition;
import io.tablelog.core.state.StateTransition;
import io.tablelog.core.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Makes the replica that a {@link Backup} has written a table of its own, with a new {@linkplain
 * Table#getId id} and the source's batch ids. A promotion may be killed and run again, and several
 * may run at once.
 */
public final class ReplicaPromotion {
  private static final int CONCURRENCY = 128;

  private final Catalog catalog;
  private final Replica replica;

  /** Empty if the replica was found by its directory. */
  private final String requestedName;

  private ReplicaPromotion(Catalog catalog, Replica replica, String requestedName) {
    this.requestedName = requestedName;
    this.catalog = catalog;
    this.replica = replica;
  }

  /**
   * Finds the replica of {@code tableName}, or of a {@code DIRECTORY/}, in the warehouse of {@code
   * catalog}. Changes nothing.
   *
   * @throws TableNotFoundException if there is none
   */
  public static ReplicaPromotion findReplica(Catalog catalog, String tableName) {
    Optional<String> reference = TableNames.parseDirectoryReference(tableName);
    String name = reference.isPresent() ? "" : TableNames.normalizeName(tableName);
    List<Replica> matches =
        reference.isPresent()
            ? Stream.of(new Replica(catalog.getObjectStore(), reference.get()))
                .filter(replica -> replica.findState().isPresent())
                .toList()
            : selectHolders(Replica.findByName(catalog, name, Replica::fetchState));
    if (matches.isEmpty()) {
      throw new TableNotFoundException(
          "%s has no replica of table %s"
              .formatted(catalog.getObjectStore().getLocation(""), tableName));
    }
    checkArgument(
        matches.size() == 1,
        "Several replicas have the name %s; use one of %s instead",
        name,
        matches.stream().map(match -> TableNames.referToDirectory(match.directory())).toList());
    return new ReplicaPromotion(catalog, matches.get(0), name);
  }

  /** Omits the dropped tables that have released the name, unless all have. */
  private static List<Replica> selectHolders(Map<Replica, ReplicaState> namesakes) {
    List<Replica> all = List.copyOf(namesakes.keySet());
    if (all.size() <= 1) {
      return all;
    }
    List<Replica> holders =
        namesakes.entrySet().stream()
            .filter(entry -> !hasReleasedName(entry.getKey(), entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    return holders.isEmpty() ? all : holders;
  }

  private static boolean hasReleasedName(Replica replica, ReplicaState state) {
    return state.getPublishedSequence() > 0
        && state.getPromotionId().isEmpty()
        && readPublishedNaming(replica, state).getIsReleased();
  }

  private static TableNaming readPublishedNaming(Replica replica, ReplicaState state) {
    TableState published = replica.runWithEngine(state, (engine, engines) -> engine.confirmHead());
    return TableNames.resolveNaming(replica.directory(), published.getHeader().getNaming());
  }

  /** Returns the location of the warehouse from which the last copy came. */
  public String getSourceWarehouse() {
    return replica.readState().getSourceWarehouse();
  }

  /**
   * Fences the table in {@code source}, so that it refuses every later change but a drop, copies
   * its last commits, and promotes the replica. No commit is lost. Returns the table's version.
   *
   * @throws IllegalStateException if {@code source} lacks the table, or another replica replaces it
   */
  @CanIgnoreReturnValue
  public long promoteAfterFence(Catalog source) {
    ReplicaState state = replica.readState();
    if (state.getPromotionId().isEmpty()) {
      requirePublished(state);
      requireRights(state.getTableName());
      try (Backup backup = new Backup(source, replica)) {
        // Whatever stops a copy should do so before the fence, which is permanent.
        ReplicaState checked;
        do {
          var unused = backup.copyToHead();
          checked = replica.readState();
          requireSameTable(source);
          claimPublishedName(checked);
        } while (!tryFenceSource(source, checked));
        var unusedLast = backup.copyToHead();
      } catch (IllegalStateException failure) {
        // A concurrent promotion ends the copying.
        if (replica.readState().getPromotionId().isEmpty()) {
          throw failure;
        }
      }
    }
    long version = promoteWithoutFence();
    requireNoLostCommit(source, state, version);
    return version;
  }

  /**
   * Promotes the replica as it is, and sends no request to the source. The commits after the
   * returned version are lost, and jobs that still reach the source keep writing there.
   */
  @CanIgnoreReturnValue
  public long promoteWithoutFence() {
    ReplicaState state = replica.readState();
    requirePublished(state);
    do {
      if (replica.findGuard().isPresent()) {
        claimPublishedName(state);
      } else {
        requireRights(readPromotedHead().getName());
      }
      String claimedName = state.getTableName();
      state =
          replica.replaceState(
              current ->
                  current.getPromotionId().isEmpty() && current.getTableName().equals(claimedName)
                      ? current.toBuilder()
                          .setPromotionId(UUID.randomUUID().toString())
                          .setPromotionTimestampMs(catalog.getClock().millis())
                          .build()
                      : current);
    } while (state.getPromotionId().isEmpty());
    long headSequence = Math.max(state.getPublishedSequence() + 1, state.getReservedSequence());
    if (replica.findGuard().isPresent()) {
      writeLogObjects(state, headSequence);
    }
    replica.removeGuards(headSequence);
    TableNaming naming = readPromotedHead().getNaming();
    claimName(naming);
    changeCatalog(naming.getName(), claims -> claims.refreshDirectory(replica.directory()));
    return state.getPublishedVersion();
  }

  /** Returns the name of the promoted table, or empty if that table is dropped. */
  public Optional<String> findPromotedName() {
    DirectoryHead table = readPromotedHead();
    return Optional.of(table.getName()).filter(table::hasTable);
  }

  private DirectoryHead readPromotedHead() {
    String directory = replica.directory();
    ReadRequest request = ReadRequest.newBuilder().setTable(directory).build();
    return new DirectoryHead(directory, awaitResult(catalog.getEngines().readSnapshot(request)));
  }

  private void requirePublished(ReplicaState state) {
    checkState(
        state.getPublishedSequence() > 0,
        "The first copy to %s has not finished; run `tablelog backup` again",
        replica.getLocation());
  }

  private void requireRights(String name) {
    awaitResult(catalog.getAsync().createClient().requireAdminRight(name));
  }

  private void claimPublishedName(ReplicaState state) {
    TableNaming naming = readPublishedNaming(replica, state);
    requireRights(naming.getName());
    claimName(naming);
  }

  private void claimName(TableNaming naming) {
    String name = naming.getName();
    CatalogState names = awaitResult(catalog.getAsync().createClient().readStateIfAllowed());
    checkState(
        names.hasCatalog() || name.equals(replica.directory()),
        "The name %s needs a catalog; run `tablelog upgrade-warehouse` first",
        name);
    if (!names.hasNamespace(TableNames.getNamespace(name))) {
      catalog.createNamespace(TableNames.getNamespace(name));
    }
    if (!naming.getIsReleased()) {
      changeCatalog(name, claims -> claims.claimName(replica.directory(), name));
    }
  }

  /** A table that has the name of its directory needs no catalog, and no right to write it. */
  private void changeCatalog(
      String name, Function<ReplicaClaims, CompletableFuture<CatalogState>> change) {
    if (awaitResult(catalog.getAsync().createClient().readStateIfAllowed()).hasCatalog()) {
      CompletableFuture<CatalogState> changed =
          change.apply(
              new ReplicaClaims(
                  catalog.getAsync().getCatalogLog(),
                  catalog.getEngines(),
                  directory -> new Replica(replica.warehouse(), directory).fetchGuardedState()));
      var unused =
          awaitResult(
              name.equals(replica.directory()) ? CatalogLog.ignoreDenial(changed) : changed);
    }
  }

  /** Fails if a forced promotion has preceded the fence or the last copy. */
  private void requireNoLostCommit(Catalog source, ReplicaState state, long promotedVersion) {
    TableHeader header =
        awaitResult(source.getEngine(replica.directory()).confirmHead()).getHeader();
    boolean isFenced = header.getFence().getReplicaId().equals(state.getReplicaId());
    // A fenced table accepts only a drop.
    long lastVersion = header.getVersion() - (header.hasDefinition() ? 0 : 1);
    checkState(
        isFenced && lastVersion <= promotedVersion,
        "The replica %s was promoted with --force at version %s. Its source is at version %s and is %s; stop its writers, and rerun the later commits on the promoted table",
        replica.getLocation(),
        promotedVersion,
        header.getVersion(),
        isFenced ? "fenced" : "not fenced");
  }

  /** A name that has passed to another table must not promote its former table unnoticed. */
  private void requireSameTable(Catalog source) {
    if (!requestedName.isEmpty()) {
      Optional<String> successor = Backup.findSuccessor(source, replica, requestedName);
      checkState(
          successor.isEmpty(),
          "The name %s now belongs to the table in %s/ of the source, but its replica is that of %s/. Back up the new table, and promote either by its DIRECTORY/",
          requestedName,
          successor.orElse(""),
          replica.directory());
    }
  }

  /** Returns false if a commit after the published version of {@code state} needs a new check. */
  private boolean tryFenceSource(Catalog source, ReplicaState state) {
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setTable(replica.directory())
            .setReadVersion(state.getPublishedVersion());
    request
        .getRecordBuilder()
        .getFenceBuilder()
        .setReplicaId(state.getReplicaId())
        .setReplicaLocation(replica.getLocation());
    CommitResponse response =
        awaitResult(source.getAsync().createClient().service().submitCommit(request.build()));
    if (response.hasRefusal()
        && response.getRefusal().getReason() != Refusal.Reason.TABLE_DROPPED) {
      return false;
    }
    // The fence of an earlier run refuses this one. The stored log also shows that the committer
    // uses the store from which the copies come.
    Fence fence =
        awaitResult(source.getEngine(replica.directory()).confirmHead()).getHeader().getFence();
    checkState(
        fence.getReplicaId().equals(state.getReplicaId()),
        "The source of %s is not fenced for it, but for replicaLocation=%s",
        replica.getLocation(),
        fence.getReplicaLocation());
    return true;
  }

  /**
   * Overwrites every sequence that a copier has reserved. The bytes follow from {@code state}, so a
   * late write of a concurrent promotion changes nothing.
   */
  private void writeLogObjects(ReplicaState state, long headSequence) {
    TableState published = replica.runWithEngine(state, (engine, engines) -> engine.confirmHead());
    LogPosition position = published.position();
    long timestampMs = Math.max(position.timestampMs(), state.getPromotionTimestampMs());
    ControlState control = published.control();
    long checksum = position.checksum();
    List<LogRecord> records =
        List.of(
            LogRecord.newBuilder().setUpgradeFormat(FormatFeature.PROMOTION.toFormat()).build(),
            LogRecord.newBuilder()
                .setPromote(
                    Promotion.newBuilder()
                        .setPromotionId(state.getPromotionId())
                        .setOldestCopied(state.getOldestCopied())
                        .setErasureProgress(state.getErasureProgress()))
                .build());
    List<LogObject> pending = new ArrayList<>();
    for (long sequence = position.sequence() + 1; sequence <= headSequence; sequence++) {
      StateTransition transition = new StateTransition(control, sequence, timestampMs);
      records.forEach(transition::applyRecord);
      LogObject object =
          transition
              .describeState(LogObject.newBuilder())
              .setTimeReversalSequence(position.timeReversalSequence())
              .setRestoreBoundVersion(position.restoreBoundVersion())
              .setAttemptId(state.getPromotionId() + "-" + sequence)
              .setPreviousChecksum(checksum)
              .addAllRecords(records)
              .build();
      pending.add(object);
      control = transition.finishTransition();
      checksum = LogFile.decodeBytes(sequence, LogFile.encodeBody(object)).checksum();
      records = List.of(RetentionObjects.BARRIER);
      if (pending.size() == 16 * CONCURRENCY || sequence == headSequence) {
        var unused =
            awaitResult(
                Futures.mapConcurrently(
                    pending,
                    CONCURRENCY,
                    body ->
                        replica
                            .getStore()
                            .putObject(
                                LogFile.getKey(body.getSequence()), LogFile.encodeBody(body))));
        pending.clear();
      }
    }
  }
}
