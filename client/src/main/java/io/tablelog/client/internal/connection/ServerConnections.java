package io.tablelog.client.internal.connection;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.MoreExecutors;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.protocol.BatchConnection;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.protocol.GrpcConnection;
import io.tablelog.protocol.Wire;
import io.tablelog.storage.ObjectStore;
import java.util.HashMap;
import java.util.Map;

/** Owns one catalog's connections, which it creates on first use. Thread-safe. */
public final class ServerConnections {
  private final ObjectStore warehouse;
  private final ConnectionSecurity security;
  private final Scheduler scheduler;
  private final Map<String, GrpcConnection> tableConnections = new HashMap<>();
  private final Map<String, BatchConnection> batchConnections = new HashMap<>();
  private boolean isClosed;

  public ServerConnections(
      ObjectStore warehouse, ConnectionSecurity security, Scheduler scheduler) {
    this.warehouse = warehouse;
    this.security = security;
    this.scheduler = scheduler;
  }

  public synchronized GrpcConnection getTableConnection(String address) {
    return tableConnections.computeIfAbsent(address, this::createConnection);
  }

  public synchronized BatchConnection getBatchConnection(String address) {
    return batchConnections.computeIfAbsent(
        address, unused -> new BatchConnection(address, createConnection(address), scheduler));
  }

  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    for (BatchConnection connection : batchConnections.values()) {
      connection.close();
    }
    for (GrpcConnection connection : tableConnections.values()) {
      connection.close();
    }
  }

  private GrpcConnection createConnection(String address) {
    checkState(!isClosed, "The catalog is closed");
    return new GrpcConnection(
        address, Wire.identifyWarehouse(warehouse), security, MoreExecutors.directExecutor());
  }
}
