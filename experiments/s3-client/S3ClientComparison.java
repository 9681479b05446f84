import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.async.SdkAsyncHttpClient;
import software.amazon.awssdk.http.crt.AwsCrtAsyncHttpClient;
import software.amazon.awssdk.http.crt.AwsCrtHttpClient;
import software.amazon.awssdk.http.nio.netty.NettyNioAsyncHttpClient;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Measures the cold start and the processor time of one S3 client: the product's store, the
 * handwritten client that it replaced, or the AWS SDK's with default settings on an HTTP client.
 */
public final class S3ClientComparison {
  private static final int CONCURRENCY = 16;
  private static final int ROUND_TRIP_COUNT = Integer.getInteger("round-trips", 10_000);

  private interface Client {
    CompletableFuture<byte[]> writeAndRead(String key, byte[] bytes);
  }

  /** Takes the client's name and a bucket at AWS_ENDPOINT_URL. */
  public static void main(String[] arguments) {
    long startNanos = System.nanoTime();
    Client client = createClient(arguments[0], arguments[1]);
    measureCpuMicros(client, 1);
    System.out.printf(
        "%s: first PUT and GET %d ms, %d ms of CPU; CPU per request %d, %d, %d us%n",
        arguments[0],
        (System.nanoTime() - startNanos) / 1_000_000,
        getCpuTime().toMillis(),
        measureCpuMicros(client, ROUND_TRIP_COUNT),
        measureCpuMicros(client, ROUND_TRIP_COUNT),
        measureCpuMicros(client, ROUND_TRIP_COUNT));
    System.exit(0);
  }

  private static Client createClient(String name, String bucket) {
    return switch (name) {
      case "tablelog" -> adaptStore(ObjectStores.openStore("s3://" + bucket));
      case "handwritten" ->
          adaptStore(
              new handwritten.S3ObjectStore(
                  handwritten.S3Settings.fromEnvironment(System.getenv()), bucket));
      case "apache4" -> createBlockingClient(ApacheHttpClient.builder(), bucket);
      case "apache5" -> createBlockingClient(Apache5HttpClient.builder(), bucket);
      case "url-connection" -> createBlockingClient(UrlConnectionHttpClient.builder(), bucket);
      case "crt" -> createBlockingClient(AwsCrtHttpClient.builder(), bucket);
      case "netty-async" -> createAsyncClient(NettyNioAsyncHttpClient.builder(), bucket);
      case "crt-async" -> createAsyncClient(AwsCrtAsyncHttpClient.builder(), bucket);
      default -> throw new IllegalArgumentException("Unknown client " + name);
    };
  }

  private static long measureCpuMicros(Client client, int roundTripCount) {
    String prefix = UUID.randomUUID() + "/";
    Semaphore permits = new Semaphore(CONCURRENCY);
    Duration startCpuTime = getCpuTime();
    for (int index = 0; index < roundTripCount; index++) {
      String key = prefix + index;
      byte[] expected = Arrays.copyOf(key.getBytes(), 1024);
      permits.acquireUninterruptibly();
      client
          .writeAndRead(key, expected)
          .whenComplete(
              (actual, failure) -> {
                if (!Arrays.equals(actual, expected)) {
                  System.err.println("Wrong content of " + key + ": " + failure);
                  System.exit(1);
                }
                permits.release();
              });
    }
    permits.acquireUninterruptibly(CONCURRENCY);
    return getCpuTime().minus(startCpuTime).toNanos() / 1000 / (2 * roundTripCount);
  }

  private static Client adaptStore(ObjectStore store) {
    return (key, bytes) ->
        store
            .createIfAbsent(key, bytes)
            .thenCompose(result -> store.getObject(key))
            .thenApply(object -> object.orElseThrow().bytes());
  }

  private static Client createBlockingClient(SdkHttpClient.Builder<?> httpClient, String bucket) {
    S3Client client =
        S3Client.builder()
            .endpointOverride(getEndpoint())
            .forcePathStyle(true)
            .httpClientBuilder(httpClient)
            .build();
    Executor threads = Executors.newCachedThreadPool();
    return (key, bytes) ->
        CompletableFuture.runAsync(
                () ->
                    client.putObject(
                        request -> request.bucket(bucket).key(key).ifNoneMatch("*"),
                        RequestBody.fromBytes(bytes)),
                threads)
            .thenApplyAsync(
                written ->
                    client.getObjectAsBytes(request -> request.bucket(bucket).key(key)).asByteArray(),
                threads);
  }

  private static Client createAsyncClient(SdkAsyncHttpClient.Builder<?> httpClient, String bucket) {
    S3AsyncClient client =
        S3AsyncClient.builder()
            .endpointOverride(getEndpoint())
            .forcePathStyle(true)
            .httpClientBuilder(httpClient)
            .build();
    return (key, bytes) ->
        client
            .putObject(
                request -> request.bucket(bucket).key(key).ifNoneMatch("*"),
                AsyncRequestBody.fromBytes(bytes))
            .thenCompose(
                written ->
                    client.getObject(
                        request -> request.bucket(bucket).key(key),
                        AsyncResponseTransformer.toBytes()))
            .thenApply(response -> response.asByteArray());
  }

  private static URI getEndpoint() {
    return URI.create(System.getenv("AWS_ENDPOINT_URL"));
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
