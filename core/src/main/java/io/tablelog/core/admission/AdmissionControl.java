package io.tablelog.core.admission;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.runtime.FairQueue;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.CancellableContext;
import io.tablelog.core.service.RequestClass;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The one limit on a server's load. Each request holds a {@link Permit} from its first byte until
 * the client has taken its response, and each {@link RequestClass} has its own memory. Thread-safe.
 */
public final class AdmissionControl {
  /** A client that transfers nothing for this long loses its memory to one that has none. */
  static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(2);

  /** A page of files, and its encoded copy. */
  private static final long SCAN_BYTE_COUNT = 4 << 20;

  /** A read waits for one GET and a commit for two PUTs, so fewer reads fill the processors. */
  private static final int COMMITS_PER_READ = 4;

  private final Scheduler scheduler;
  private final Map<RequestClass, MemoryPool> pools = new EnumMap<>(RequestClass.class);
  private final FairQueue<Permit> waitingScans = new FairQueue<>();

  /** By client, the permits that wait for it to send a request or to take a response. */
  private final Map<String, ClientTransfers> transfers = new LinkedHashMap<>();

  private boolean evictionScheduled;

  private static final class ClientTransfers {
    private final Set<Permit> permits = new LinkedHashSet<>();
    private long lastProgressNanos;

    ClientTransfers(long startNanos) {
      lastProgressNanos = startNanos;
    }
  }

  /** Creates a pool of {@code maxByteCount} for each class, for {@code maxCommitCount} commits. */
  public AdmissionControl(Scheduler scheduler, int maxCommitCount, long maxByteCount) {
    this.scheduler = scheduler;
    for (RequestClass requestClass : RequestClass.values()) {
      int divisor = requestClass == RequestClass.READ ? COMMITS_PER_READ : 1;
      pools.put(requestClass, new MemoryPool(maxByteCount, Math.max(1, maxCommitCount / divisor)));
    }
  }

  /**
   * Returns a permit that holds no memory yet.
   *
   * @param abortTransfer discards the request's buffers and closes the permit, if the client stalls
   */
  public Permit createPermit(String client, Runnable abortTransfer) {
    return new Permit(client, abortTransfer);
  }

  public synchronized int countRequests(RequestClass... requestClasses) {
    return Arrays.stream(requestClasses)
        .map(this::getPool)
        .mapToInt(MemoryPool::getRequestCount)
        .sum();
  }

  public synchronized long countBytes() {
    return pools.values().stream().mapToLong(MemoryPool::getByteCount).sum();
  }

  private MemoryPool getPool(RequestClass requestClass) {
    return requireNonNull(pools.get(requestClass));
  }

  private synchronized void startWaitingScans() {
    for (Permit next; (next = waitingScans.pollItem(Permit::tryStartScan)) != null; ) {
      CompletableFuture<Void> admission = requireNonNull(next.scanAdmission);
      scheduler.execute(() -> admission.complete(null));
    }
  }

  private synchronized void scheduleEviction() {
    if (!evictionScheduled) {
      evictionScheduled = true;
      scheduler.scheduleTask(TRANSFER_TIMEOUT.dividedBy(20), this::evictStalledClients);
    }
  }

  private void evictStalledClients() {
    List<Permit> stalled;
    synchronized (this) {
      long nowNanos = scheduler.getNanoTime();
      stalled =
          transfers.values().stream()
              .filter(client -> nowNanos - client.lastProgressNanos >= TRANSFER_TIMEOUT.toNanos())
              .flatMap(client -> client.permits.stream())
              .toList();
      evictionScheduled = false;
      startWaitingScans();
    }
    stalled.forEach(permit -> permit.abortTransfer.run());
  }

  /**
   * The memory of one request, and its context in the engine. The transport reports the three
   * stages in order, and answers OVERLOADED if one returns false.
   */
  public final class Permit extends CancellableContext implements AutoCloseable {
    private final String client;
    private final Runnable abortTransfer;

    private RequestClass requestClass = RequestClass.READ;
    private String table = "";
    private long charge;
    private int window = Integer.MAX_VALUE;
    private @Nullable CompletableFuture<Void> scanAdmission;
    private boolean closed;

    private Permit(String client, Runnable abortTransfer) {
      this.client = client;
      this.abortTransfer = abortTransfer;
    }

    /** Charges the {@code byteCount} that has arrived so far, by what the headers declare. */
    public boolean tryReceive(RequestClass declaredClass, String declaredTable, long byteCount) {
      synchronized (AdmissionControl.this) {
        startTransfer();
        return tryCharge(declaredClass, declaredTable, byteCount);
      }
    }

    /** Charges the decoded request, by its actual class and table. */
    public boolean tryExecute(RequestClass actualClass, String actualTable, long byteCount) {
      synchronized (AdmissionControl.this) {
        endTransfer();
        window = Integer.MAX_VALUE;
        return tryCharge(actualClass, actualTable, byteCount);
      }
    }

    /** Charges the response. That of a scan always fits, because its memory was reserved. */
    public boolean tryRespond(long byteCount) {
      synchronized (AdmissionControl.this) {
        startTransfer();
        if (closed || requestClass != RequestClass.SCAN) {
          return tryCharge(requestClass, table, byteCount);
        }
        setCharge(getPool(requestClass).computeCharge(byteCount));
        startWaitingScans();
        return true;
      }
    }

    /** Reports that the client has taken a part of a long response. */
    public void recordProgress() {
      synchronized (AdmissionControl.this) {
        ClientTransfers own = transfers.get(client);
        if (own != null) {
          own.lastProgressNanos = scheduler.getNanoTime();
        }
      }
    }

    /** Returns how many such requests the client should have in progress. */
    public int getWindow() {
      synchronized (AdmissionControl.this) {
        return window;
      }
    }

    /** Frees the memory, once both the engine's work and the transfer have ended. Idempotent. */
    @Override
    public void close() {
      synchronized (AdmissionControl.this) {
        if (charge > 0 && !isCancelled()) {
          recordProgress();
        }
        closed = true;
        endTransfer();
        setCharge(0);
        if (requestClass == RequestClass.SCAN || scanAdmission != null) {
          startWaitingScans();
        }
      }
    }

    @Override
    public String getClient() {
      return client;
    }

    /** A scan waits for its memory, since a client cannot know that its read will be one. */
    @Override
    public CompletableFuture<Void> admitScan() {
      synchronized (AdmissionControl.this) {
        if (scanAdmission == null) {
          scanAdmission = new CompletableFuture<>();
          waitingScans.addItem(table, client, this);
          addCancellationListener(AdmissionControl.this::startWaitingScans);
          startWaitingScans();
        }
        return scanAdmission;
      }
    }

    private boolean tryStartScan() {
      return closed
          || isCancelled()
          || tryCharge(RequestClass.SCAN, table, Math.max(charge, SCAN_BYTE_COUNT));
    }

    /** Replaces the charge, or keeps the current one if the new one does not fit. */
    private boolean tryCharge(RequestClass nextClass, String nextTable, long byteCount) {
      if (closed) {
        return false;
      }
      MemoryPool pool = getPool(nextClass);
      long nextCharge = pool.computeCharge(byteCount);
      boolean fits = nextClass == requestClass && nextTable.equals(table) && nextCharge <= charge;
      if (!fits) {
        long previousCharge = charge;
        setCharge(0);
        fits = pool.hasCapacity(nextTable, client, nextCharge);
        if (fits) {
          requestClass = nextClass;
          table = nextTable;
        } else if (!pool.hasRequestOf(client)) {
          scheduleEviction();
        }
        setCharge(fits ? nextCharge : previousCharge);
      }
      if (nextClass != RequestClass.SCAN) {
        window = Math.min(window, pool.computeWindow(nextTable, client));
      }
      return fits;
    }

    private void setCharge(long nextCharge) {
      if (charge > 0) {
        getPool(requestClass).removeRequest(table, client, charge);
      }
      charge = nextCharge;
      if (charge > 0) {
        getPool(requestClass).addRequest(table, client, charge);
      }
    }

    private void startTransfer() {
      if (!closed) {
        transfers
            .computeIfAbsent(client, unused -> new ClientTransfers(scheduler.getNanoTime()))
            .permits
            .add(this);
      }
    }

    private void endTransfer() {
      ClientTransfers own = transfers.get(client);
      if (own != null && own.permits.remove(this) && own.permits.isEmpty()) {
        transfers.remove(client);
      }
    }
  }
}
