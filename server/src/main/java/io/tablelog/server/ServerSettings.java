package io.tablelog.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.server.access.TlsFiles;
import io.tablelog.server.maintenance.CleanupSchedule;
import io.tablelog.server.request.ServerLimits;
import io.tablelog.storage.ObjectStore;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The configuration of a {@link TableServer}. The builder's methods describe the components. */
public record ServerSettings(
    String warehouse,
    Map<String, String> environment,
    Optional<ObjectStore> objectStore,
    String bindAddress,
    int port,
    int httpPort,
    List<String> members,
    boolean registersAddress,
    Optional<String> advertisedAddress,
    Optional<CleanupSchedule> cleanup,
    List<String> workerCommand,
    List<String> sequencerCommand,
    Optional<String> sequencerAddress,
    long cacheByteCount,
    ServerLimits limits,
    Optional<TlsFiles> tls,
    Optional<Path> tokenFile,
    ConnectionSecurity peerSecurity,
    boolean allowsInsecure,
    boolean warmsUp) {
  private static final String LOOPBACK_ADDRESS = "127.0.0.1";

  public ServerSettings {
    environment = Map.copyOf(environment);
    members = members.stream().distinct().toList();
    checkArgument(
        cacheByteCount > 0 && cacheByteCount < Runtime.getRuntime().maxMemory(),
        "cacheByteCount=%s must be positive and below the heap size",
        cacheByteCount);
    InetAddress resolved = new InetSocketAddress(bindAddress, port).getAddress();
    checkArgument(resolved != null, "Cannot resolve the bind address %s", bindAddress);
    checkArgument(
        resolved.isLoopbackAddress()
            || allowsInsecure
            || (tls.isPresent() && tokenFile.isPresent()),
        "Listening on %s requires TLS and tokens (--tls-certificate, --tls-key and --token-file), or --insecure",
        bindAddress);
  }

  /** Starts from the defaults: loopback, free ports, no other members, and cleanup on. */
  public static Builder builder(String warehouse) {
    return new Builder(warehouse);
  }

  /** Returns the address under which clients know the server that listens on {@code boundPort}. */
  String resolveAddress(int boundPort) {
    String bound = HostAndPort.fromParts(bindAddress, boundPort).toString();
    List<String> samePort =
        members.stream()
            .filter(member -> HostAndPort.fromString(member).getPortOrDefault(0) == boundPort)
            .toList();
    String address = advertisedAddress.orElse(samePort.size() == 1 ? samePort.get(0) : bound);
    checkArgument(
        members.isEmpty() || members.contains(address),
        "This server's address %s is not among the members %s; set --advertised-address",
        address,
        members);
    return address;
  }

  /** Omits the environment, which holds credentials. */
  @Override
  public String toString() {
    return "ServerSettings[warehouse=%s, bindAddress=%s, port=%d, members=%s]"
        .formatted(warehouse, bindAddress, port, members);
  }

  /** Collects settings. */
  public static final class Builder {
    private final String warehouse;
    private Map<String, String> environment = System.getenv();
    private Optional<ObjectStore> objectStore = Optional.empty();
    private String bindAddress = LOOPBACK_ADDRESS;
    private int port;
    private int httpPort;
    private List<String> members = List.of();
    private boolean registersAddress;
    private Optional<String> advertisedAddress = Optional.empty();
    private Optional<CleanupSchedule> cleanup = Optional.of(CleanupSchedule.DEFAULT);
    private List<String> workerCommand = List.of();
    private List<String> sequencerCommand = List.of();
    private Optional<String> sequencerAddress = Optional.empty();
    private long cacheByteCount = Runtime.getRuntime().maxMemory() / 2;
    private ServerLimits limits = ServerLimits.computeDefaults();
    private Optional<TlsFiles> tls = Optional.empty();
    private Optional<Path> tokenFile = Optional.empty();
    private ConnectionSecurity peerSecurity = ConnectionSecurity.NONE;
    private boolean allowsInsecure;
    private boolean warmsUp = true;

    private Builder(String warehouse) {
      this.warehouse = warehouse;
    }

    /** Sets the source of S3 settings. The default is the process's environment. */
    @CanIgnoreReturnValue
    public Builder setEnvironment(Map<String, String> environment) {
      this.environment = environment;
      return this;
    }

    /** Uses an open store in place of the warehouse location. The server does not close it. */
    @CanIgnoreReturnValue
    public Builder setObjectStore(ObjectStore objectStore) {
      this.objectStore = Optional.of(objectStore);
      return this;
    }

    /** Sets the address of both listeners. The default is loopback. */
    @CanIgnoreReturnValue
    public Builder setBindAddress(String bindAddress) {
      this.bindAddress = bindAddress;
      return this;
    }

    /** Sets the gRPC port. The default, 0, takes a free one. */
    @CanIgnoreReturnValue
    public Builder setPort(int port) {
      this.port = port;
      return this;
    }

    /** Sets the HTTP port. The default, 0, takes a free one. */
    @CanIgnoreReturnValue
    public Builder setHttpPort(int httpPort) {
      this.httpPort = httpPort;
      return this;
    }

    /** Sets all servers, this one included, spelled as clients spell them. */
    @CanIgnoreReturnValue
    public Builder setMembers(List<String> members) {
      this.members = members;
      return this;
    }

    /**
     * Sets whether the server lists itself in the warehouse, where clients and other servers find
     * it. Off by default, because an entry outlasts a server on a free port; the {@code server}
     * command turns it on. See journal/decisions/membership.md.
     */
    @CanIgnoreReturnValue
    public Builder setRegistersAddress(boolean registersAddress) {
      this.registersAddress = registersAddress;
      return this;
    }

    /** Sets which member this is. Needed only if several members have its port. */
    @CanIgnoreReturnValue
    public Builder setAdvertisedAddress(String advertisedAddress) {
      this.advertisedAddress = Optional.of(advertisedAddress);
      return this;
    }

    /** Sets the cleanup schedule, or turns cleanup off. */
    @CanIgnoreReturnValue
    public Builder setCleanup(Optional<CleanupSchedule> cleanup) {
      this.cleanup = cleanup;
      return this;
    }

    /** Sets the command of a supervised maintenance worker. By default, the server starts none. */
    @CanIgnoreReturnValue
    public Builder setWorkerCommand(List<String> workerCommand) {
      this.workerCommand = List.copyOf(workerCommand);
      return this;
    }

    /** Sets the command of a supervised sequencer. By default, the server starts none. */
    @CanIgnoreReturnValue
    public Builder setSequencerCommand(List<String> sequencerCommand) {
      this.sequencerCommand = List.copyOf(sequencerCommand);
      return this;
    }

    /** Forwards batches to the sequencer at {@code HOST:PORT} instead of starting one. */
    @CanIgnoreReturnValue
    public Builder setSequencerAddress(String sequencerAddress) {
      this.sequencerAddress = Optional.of(sequencerAddress);
      return this;
    }

    /** Sets the memory for file indexes and log objects. The default is half of the heap. */
    @CanIgnoreReturnValue
    public Builder setCacheByteCount(long cacheByteCount) {
      this.cacheByteCount = cacheByteCount;
      return this;
    }

    /** Sets the overload limits. */
    @CanIgnoreReturnValue
    public Builder setLimits(ServerLimits limits) {
      this.limits = limits;
      return this;
    }

    /** Turns TLS on for both listeners. */
    @CanIgnoreReturnValue
    public Builder setTls(TlsFiles tls) {
      this.tls = Optional.of(tls);
      return this;
    }

    /** Requires tokens. The file is read again when it changes. */
    @CanIgnoreReturnValue
    public Builder setTokenFile(Path tokenFile) {
      this.tokenFile = Optional.of(tokenFile);
      return this;
    }

    /** Sets how this server calls other members. Its token needs the read right. */
    @CanIgnoreReturnValue
    public Builder setPeerSecurity(ConnectionSecurity peerSecurity) {
      this.peerSecurity = peerSecurity;
      return this;
    }

    /** Permits an address other than loopback without TLS or without tokens. */
    @CanIgnoreReturnValue
    public Builder setAllowsInsecure(boolean allowsInsecure) {
      this.allowsInsecure = allowsInsecure;
      return this;
    }

    /** Sets whether to compile the request path before becoming ready. */
    @CanIgnoreReturnValue
    public Builder setWarmsUp(boolean warmsUp) {
      this.warmsUp = warmsUp;
      return this;
    }

    public ServerSettings build() {
      return new ServerSettings(
          warehouse,
          environment,
          objectStore,
          bindAddress,
          port,
          httpPort,
          members,
          registersAddress,
          advertisedAddress,
          cleanup,
          workerCommand,
          sequencerCommand,
          sequencerAddress,
          cacheByteCount,
          limits,
          tls,
          tokenFile,
          peerSecurity,
          allowsInsecure,
          warmsUp);
    }
  }
}
