package io.tablelog.simulator;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tablelog.simulator.admin.AdminEndpoint;
import io.tablelog.simulator.admin.AdminProtocol;
import io.tablelog.simulator.admin.NodeStatus;
import io.tablelog.simulator.fault.FaultInjector;
import io.tablelog.simulator.http.Exchange;
import io.tablelog.simulator.object.ObjectService;
import io.tablelog.simulator.replica.Replica;
import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import io.tablelog.simulator.replication.CatchUp;
import io.tablelog.simulator.replication.Cluster;
import io.tablelog.simulator.replication.ReplicaClient;
import io.tablelog.simulator.replication.Topology;
import io.tablelog.simulator.s3.S3Endpoint;
import io.tablelog.simulator.transport.MessageCodec;
import io.tablelog.simulator.transport.PeerClient;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running node: a replica of its group's keys, and a coordinator of S3 requests for any key. It
 * serves S3, administration and its peers on one port.
 */
public final class StorageNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StorageNode.class);
  private static final int NETWORK_THREAD_COUNT = 2;

  private final StorageNodeSettings settings;
  private final long firstNodeId;
  private final FaultInjector injector;
  private final @Nullable Replica replica;
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          NETWORK_THREAD_COUNT,
          new DefaultThreadFactory("storage-node", true),
          NioIoHandler.newFactory());
  private final ExecutorService bulkExecutor =
      Executors.newFixedThreadPool(4, new DefaultThreadFactory("coordinator-bulk", true));
  private final ExecutorService catchUpExecutor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("catch-up", true));
  private final List<ReplicaClient> replicaClients;
  private final S3Endpoint s3Endpoint;
  private final AdminEndpoint adminEndpoint;

  private record LocalClient(Replica replica) implements ReplicaClient {
    @Override
    public CompletableFuture<Reply> sendRequest(Request request) {
      return replica.handleRequest(request);
    }

    @Override
    public int getLoad() {
      return 0;
    }
  }

  private StorageNode(StorageNodeSettings settings, @Nullable Replica replica) {
    this.settings = settings;
    this.replica = replica;
    firstNodeId = MessageCodec.computeFirstNodeId(settings.endpoints());
    injector = new FaultInjector(settings.profile(), System::nanoTime);
    replicaClients =
        IntStream.range(0, settings.endpoints().size()).mapToObj(this::createClient).toList();
    ObjectService service =
        ObjectService.createService(
            new Cluster(replicaClients, eventLoops), settings.buckets(), bulkExecutor);
    s3Endpoint =
        new S3Endpoint(
            service,
            injector,
            new ClusterLimits(settings.nodeIndex(), settings.endpoints(), injector));
    adminEndpoint = new AdminEndpoint(service, injector, this::getStatus);
  }

  /**
   * Opens the data directory and starts to listen. The replica catches up in the background, which
   * needs the other members of its group; see {@link SimulatorAdmin#waitUntilReady}.
   *
   * @throws IOException if the port is taken, or the directory is in use or belongs to another node
   */
  public static StorageNode startNode(StorageNodeSettings settings) throws IOException {
    int nodeCount = settings.endpoints().size();
    Optional<List<Integer>> peers = new Topology(nodeCount).findPeers(settings.nodeIndex());
    String identity = "node " + settings.nodeIndex() + " of " + nodeCount;
    Replica replica = peers.isPresent() ? new Replica(settings.dataDirectory(), identity) : null;
    StorageNode node = new StorageNode(settings, replica);
    node.bindPort();
    if (replica != null) {
      node.startCatchUp(replica, peers.orElseThrow());
    }
    return node;
  }

  public URI getEndpoint() {
    return settings.getEndpoint();
  }

  public NodeStatus getStatus() {
    return new NodeStatus(
        settings.nodeIndex(),
        replica == null || replica.isVoting(),
        injector.getProfile(),
        injector.getFaults(),
        injector.getRequestCounts(),
        injector.getUploadedByteCounts(),
        replica == null ? 0 : replica.getSyncCount());
  }

  private ReplicaClient createClient(int nodeIndex) {
    if (nodeIndex == settings.nodeIndex() && replica != null) {
      return new LocalClient(replica);
    }
    URI endpoint = settings.endpoints().get(nodeIndex);
    BooleanSupplier isPartitioned = () -> injector.isPartitioned(settings.nodeIndex(), nodeIndex);
    EventLoop eventLoop = eventLoops.next();
    return new PeerConnections(
        new PeerClient(endpoint, firstNodeId + nodeIndex, eventLoop, isPartitioned),
        new PeerClient(endpoint, firstNodeId + nodeIndex, eventLoop, isPartitioned));
  }

  private void bindPort() throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            // Few reads per turn keep one upload from delaying the other connections of its thread.
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(2))
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new ProtocolSelector(
                                replica,
                                firstNodeId + settings.nodeIndex(),
                                StorageNode.this::startExchange));
                  }
                })
            .bind(settings.bindAddress(), getEndpoint().getPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "Cannot listen on %s:%d: %s"
              .formatted(settings.bindAddress(), getEndpoint().getPort(), binding.cause()),
          binding.cause());
    }
  }

  private Exchange startExchange(HttpRequest head, EventLoop eventLoop) {
    return head.uri().startsWith(AdminProtocol.PATH_PREFIX)
        ? adminEndpoint.startExchange(head)
        : s3Endpoint.startExchange(head, eventLoop);
  }

  private void startCatchUp(Replica localReplica, List<Integer> peers) {
    CatchUp catchUp =
        new CatchUp(
            localReplica,
            replicaClients.get(settings.nodeIndex()),
            peers.stream().map(replicaClients::get).toList());
    catchUpExecutor.execute(
        () -> {
          try {
            catchUp.runCatchUp();
          } catch (InterruptedException e) {
            LOG.debug("Node {} stopped before it caught up", settings.nodeIndex());
          }
        });
  }

  /** Stops the node without answering the requests in progress. Acknowledged writes are on disk. */
  @Override
  public void close() {
    stopExecutor(catchUpExecutor);
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    stopExecutor(bulkExecutor);
    if (replica != null) {
      replica.close();
    }
  }

  private static void stopExecutor(ExecutorService executor) {
    executor.shutdownNow();
    Uninterruptibles.awaitTerminationUninterruptibly(executor);
  }
}
