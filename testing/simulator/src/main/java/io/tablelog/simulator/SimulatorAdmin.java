package io.tablelog.simulator;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.simulator.admin.AdminProtocol;
import io.tablelog.simulator.admin.NodeStatus;
import io.tablelog.simulator.fault.Faults;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.simulator.object.Lister;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/**
 * The administrative client of a simulator cluster. Thread-safe.
 *
 * <p>Its calls have no injected latency, work during an injected outage, and are not counted as
 * requests. Bulk calls move to another node when one is stopped or paused.
 */
public final class SimulatorAdmin {
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final Duration BASE_HEDGE_DELAY = Duration.ofMillis(250);
  private static final Duration HEDGE_DELAY_PER_KEY = Duration.ofNanos(200_000);
  private static final byte[] NO_BODY = new byte[0];

  private final List<URI> endpoints;
  private final AdminTransport transport;

  /** Creates a client of the nodes at {@code endpoints}; it connects on demand. */
  public SimulatorAdmin(List<URI> endpoints) {
    checkArgument(!endpoints.isEmpty(), "endpoints is empty");
    this.endpoints = List.copyOf(endpoints);
    this.transport = new AdminTransport(this.endpoints);
  }

  /** Returns whether a node answers and has caught up. */
  public boolean isReady(int nodeIndex) {
    return transport
        .callNode(nodeIndex, "GET", AdminProtocol.READY, NO_BODY, NODE_TIMEOUT)
        .handle((body, failure) -> failure == null)
        .join();
  }

  /** Waits until every node has caught up; throws if one has not within {@code timeout}. */
  public void waitUntilReady(Duration timeout) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (int nodeIndex = 0; nodeIndex < endpoints.size(); nodeIndex++) {
      while (!isReady(nodeIndex)) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "Storage node %d at %s is not ready after %s"
                  .formatted(nodeIndex, endpoints.get(nodeIndex), timeout));
        }
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
  }

  /** Returns the status of each node that answers within 5 s, in node order. */
  public List<NodeStatus> getStatuses() throws IOException {
    return callAllNodes("GET", AdminProtocol.STATUS, NO_BODY);
  }

  /**
   * Replaces the faults of every node, and returns the statuses of those that answer. A paused node
   * applies the call when it resumes; a restarted node has no faults.
   */
  @CanIgnoreReturnValue
  public List<NodeStatus> setFaults(Faults faults) throws IOException {
    faults.checkValues();
    return callAllNodes("PUT", AdminProtocol.FAULTS, AdminProtocol.encodeMessage(faults));
  }

  /** Replaces the profile of every node until it restarts; otherwise like {@link #setFaults}. */
  @CanIgnoreReturnValue
  public List<NodeStatus> setProfile(LatencyProfile profile) throws IOException {
    return callAllNodes("PUT", AdminProtocol.PROFILE, AdminProtocol.encodeMessage(profile));
  }

  /**
   * Durably creates empty objects, with one fsync per replica for each 5,000 keys. A key that
   * exists or was ever deleted stays as it is. No S3 request may write these keys concurrently.
   */
  public void createEmptyObjects(String bucket, List<String> keys) throws IOException {
    for (List<String> batch : Lists.partition(keys, AdminProtocol.MAX_KEY_COUNT)) {
      var unused = callWithKeys(AdminProtocol.EMPTY_OBJECTS, bucket, batch);
    }
  }

  /** Returns those of {@code keys} that do not exist, in order. Each check is linearizable. */
  public List<String> findMissingKeys(String bucket, List<String> keys) throws IOException {
    List<String> missingKeys = new ArrayList<>();
    for (List<String> batch : Lists.partition(keys, AdminProtocol.MAX_KEY_COUNT)) {
      byte[] json = callWithKeys(AdminProtocol.MISSING_KEYS, bucket, batch);
      Collections.addAll(missingKeys, AdminProtocol.decodeMessage(json, String[].class));
    }
    return missingKeys;
  }

  /**
   * Returns every key under {@code prefix} that was ever deleted, with the time of its first
   * deletion. The record is replicated and durable, and includes keys that never had an object.
   */
  public Map<String, Instant> listDeletions(String bucket, String prefix) throws IOException {
    Map<String, Instant> deletions = new LinkedHashMap<>();
    for (String marker = ""; marker != null; ) {
      byte[] json =
          transport.callAnyNode(
              AdminProtocol.DELETIONS,
              new AdminProtocol.DeletionQuery(bucket, prefix, marker),
              getHedgeDelay(AdminProtocol.MAX_KEY_COUNT));
      Lister.DeletionPage page = AdminProtocol.decodeMessage(json, Lister.DeletionPage.class);
      page.firstDeletedMillis()
          .forEach((key, millis) -> deletions.put(key, Instant.ofEpochMilli(millis)));
      marker = page.nextMarker();
    }
    return deletions;
  }

  private byte[] callWithKeys(String path, String bucket, List<String> keys) throws IOException {
    return transport.callAnyNode(
        path, new AdminProtocol.KeyBatch(bucket, keys), getHedgeDelay(keys.size()));
  }

  private static Duration getHedgeDelay(int keyCount) {
    return BASE_HEDGE_DELAY.plus(HEDGE_DELAY_PER_KEY.multipliedBy(keyCount));
  }

  private List<NodeStatus> callAllNodes(String method, String path, byte[] body)
      throws IOException {
    List<CompletableFuture<byte[]>> calls =
        IntStream.range(0, endpoints.size())
            .mapToObj(nodeIndex -> transport.callNode(nodeIndex, method, path, body, NODE_TIMEOUT))
            .toList();
    List<NodeStatus> statuses = new ArrayList<>();
    CompletionException lastFailure = null;
    for (CompletableFuture<byte[]> call : calls) {
      try {
        statuses.add(AdminProtocol.decodeMessage(call.join(), NodeStatus.class));
      } catch (CompletionException e) {
        lastFailure = e;
      }
    }
    if (statuses.isEmpty()) {
      throw new IOException("No storage node answered call " + path, lastFailure);
    }
    return statuses;
  }
}
