import io.tablelog.client.Catalog;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Makes the transfers of {@link WorkerScaling} without decoding anything: 20 downloads of 1 MB and
 * one upload of 20 MB for each group. The arguments are the concurrent groups of the runs.
 */
public final class StoreThroughput {
  private static final int GROUP_COUNT = 48;
  private static final int FILES_PER_GROUP = 20;
  private static final int FILE_BYTE_COUNT = 1_000_000;

  public static void main(String[] arguments) {
    try (Catalog catalog = Events.openCluster()) {
      ObjectStore store = catalog.getObjectStore();
      byte[] input = generateBytes(FILE_BYTE_COUNT);
      byte[] output = generateBytes(FILES_PER_GROUP * FILE_BYTE_COUNT);
      List<String> inputKeys = listKeys("throughput/input-", FILES_PER_GROUP);
      inputKeys.forEach(key -> store.putObject(key, input).join());
      for (String argument : arguments) {
        long startNanos = System.nanoTime();
        Transfers.runOnThreads(listKeys("throughput/output-", GROUP_COUNT), Integer.parseInt(argument), outputKey -> {
          Transfers.runConcurrently(inputKeys, FILES_PER_GROUP, key -> store.getRange(key, 0, FILE_BYTE_COUNT));
          store.putObject(outputKey, output).join();
          return outputKey;
        });
        System.out.printf("%s concurrent groups: %.0f MB/s in each direction%n",
            argument, 1e3 * GROUP_COUNT * output.length / (System.nanoTime() - startNanos));
      }
    }
  }

  private static List<String> listKeys(String prefix, int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> prefix + index).toList();
  }

  private static byte[] generateBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new Random().nextBytes(bytes);
    return bytes;
  }
}
