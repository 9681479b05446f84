import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.services.s3.S3Client;

/** Compares the cold start and the CPU time of S3ObjectStore and the SDK's generated S3Client. */
public final class S3ClientComparison {
  private static final int ROUND_TRIP_COUNT = 15_000;

  /** Takes the client ("sdk" or "tablelog") and a bucket at AWS_ENDPOINT_URL. */
  public static void main(String[] arguments) {
    String prefix = UUID.randomUUID() + "/";
    long startNanos = System.nanoTime();
    BiFunction<String, byte[], byte[]> client =
        arguments[0].equals("sdk") ? createSdkClient(arguments[1]) : createStore(arguments[1]);
    writeAndRead(client, prefix + "first");
    long coldStartMillis = (System.nanoTime() - startNanos) / 1_000_000;
    System.out.printf(
        "%s: first PUT and GET %d ms; CPU per request %d us, then %d us%n",
        arguments[0],
        coldStartMillis,
        measureCpuMicros(client, prefix + "cold"),
        measureCpuMicros(client, prefix + "warm"));
  }

  private static long measureCpuMicros(BiFunction<String, byte[], byte[]> client, String prefix) {
    Duration startCpuTime = getCpuTime();
    IntStream.range(0, ROUND_TRIP_COUNT)
        .parallel()
        .forEach(index -> writeAndRead(client, prefix + index));
    return getCpuTime().minus(startCpuTime).toNanos() / 1000 / (2 * ROUND_TRIP_COUNT);
  }

  private static void writeAndRead(BiFunction<String, byte[], byte[]> client, String key) {
    byte[] expected = Arrays.copyOf(key.getBytes(), 1024);
    if (!Arrays.equals(client.apply(key, expected), expected)) {
      throw new IllegalStateException("Wrong content of " + key);
    }
  }

  private static BiFunction<String, byte[], byte[]> createStore(String bucket) {
    ObjectStore store = ObjectStores.openStore("s3://" + bucket);
    return (key, bytes) -> {
      store.createIfAbsent(key, bytes).join();
      return store.getObject(key).join().orElseThrow().bytes();
    };
  }

  private static BiFunction<String, byte[], byte[]> createSdkClient(String bucket) {
    S3Client client =
        S3Client.builder()
            .endpointOverride(URI.create(System.getenv("AWS_ENDPOINT_URL")))
            .forcePathStyle(true)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .httpClientBuilder(ApacheHttpClient.builder().expectContinueEnabled(false))
            .build();
    return (key, bytes) -> {
      client.putObject(
          request -> request.bucket(bucket).key(key).ifNoneMatch("*"), RequestBody.fromBytes(bytes));
      return client.getObjectAsBytes(request -> request.bucket(bucket).key(key)).asByteArray();
    };
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
