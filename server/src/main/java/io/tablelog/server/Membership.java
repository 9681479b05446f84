package io.tablelog.server;

import com.google.common.collect.ImmutableList;
import io.tablelog.core.catalog.CatalogLog;
import io.tablelog.core.catalog.CatalogState;
import io.tablelog.protocol.GrpcConnection;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's configured members, and those that the warehouse lists. Thread-safe. */
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  private final CatalogLog log;
  private final String address;
  private final List<String> configuredMembers;
  private final boolean callsListedMembers;
  private final Function<String, GrpcConnection> connectMember;
  private final Set<String> members;
  private final Map<String, GrpcConnection> peers = new ConcurrentHashMap<>();
  private @Nullable CompletableFuture<Void> registration;
  private boolean isWarehouseChecked;

  /** {@code configuredMembers} includes this server's {@code address}. */
  Membership(
      CatalogLog log,
      String address,
      List<String> configuredMembers,
      boolean callsListedMembers,
      Function<String, GrpcConnection> connectMember) {
    this.log = log;
    this.address = address;
    this.configuredMembers = configuredMembers;
    this.callsListedMembers = callsListedMembers;
    this.connectMember = connectMember;
    this.members = new CopyOnWriteArraySet<>(configuredMembers);
    configuredMembers.stream()
        .filter(member -> !member.equals(address))
        .forEach(member -> peers.put(member, connectMember.apply(member)));
  }

  /** Returns a view of all members. */
  Collection<String> getMembers() {
    return Collections.unmodifiableSet(members);
  }

  /** Returns a view of the other members that may get this server's token. */
  Map<String, GrpcConnection> getPeers() {
    return Collections.unmodifiableMap(peers);
  }

  /** Returns whether {@code member} may get this server's token. */
  boolean isTrusted(String member) {
    return member.equals(address) || peers.containsKey(member);
  }

  CompletableFuture<Collection<String>> readMembers() {
    return log.readState().thenAccept(this::applyState).thenApply(unused -> getMembers());
  }

  /** Lists this server in the warehouse, and learns of the others. The future never fails. */
  synchronized CompletableFuture<Void> registerAddress() {
    if (registration == null || registration.isDone()) {
      CompletableFuture<?> created =
          isWarehouseChecked
              ? CompletableFuture.completedFuture(null)
              : log.createIfWarehouseIsNew().thenAccept(this::recordWarehouseCheck);
      registration =
          created
              .thenCompose(
                  unused ->
                      log.updateServerAddresses(
                          listed ->
                              ImmutableList.<String>builder().addAll(listed).add(address).build()))
              .thenAccept(this::applyState)
              .exceptionally(
                  failure -> {
                    LOG.warn(
                        "Cannot list address={} in the warehouse: {}", address, failure.toString());
                    return null;
                  });
    }
    return registration;
  }

  private synchronized void recordWarehouseCheck(CatalogState state) {
    isWarehouseChecked = true;
    if (!state.hasCatalog()) {
      LOG.warn(
          "Clients cannot discover address={}, because the warehouse has no catalog; upgrade all servers, then run `tablelog upgrade-warehouse`",
          address);
    }
  }

  private synchronized void applyState(CatalogState state) {
    List<String> listed = state.getServerAddresses();
    for (String member : List.copyOf(members)) {
      if (!listed.contains(member) && !configuredMembers.contains(member)) {
        members.remove(member);
        Optional.ofNullable(peers.remove(member)).ifPresent(GrpcConnection::close);
      }
    }
    listed.stream().filter(members::add).forEach(this::addPeer);
  }

  private void addPeer(String member) {
    if (callsListedMembers) {
      peers.put(member, connectMember.apply(member));
    } else {
      LOG.warn(
          "This server cannot authenticate the listed member {}, so failover to it will be slower; set TABLELOG_CA_FILE, or add it to --members",
          member);
    }
  }
}
