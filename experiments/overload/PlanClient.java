import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.runtime.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** A process that keeps plans in progress until it is killed or its standard input closes. */
public final class PlanClient {
  private static final AtomicLong PLAN_COUNT = new AtomicLong();

  /** The arguments are the warehouse, the server, "expensive" or "large", and the plan count. */
  public static void main(String[] arguments) throws IOException {
    Table table =
        Catalog.builder()
            .setWarehouse(arguments[0])
            .setServers(List.of(arguments[1]))
            .build()
            .loadTable("t");
    boolean isExpensive = arguments[2].equals("expensive");
    for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
      Futures.repeatStep(
          () ->
              table
                  .planScanAsync(isExpensive ? matchNoFile() : matchAllFiles(), Duration.ZERO)
                  .thenApply(plan -> true));
    }
    System.out.println("Started");
    System.in.read();
  }

  /** Each predicate is new, so that no cache can answer it. */
  static Predicate matchAllFiles() {
    return Predicates.notEqual("day", -PLAN_COUNT.incrementAndGet());
  }

  /** No term matches a file, but every part's bounds cover all of them. */
  private static Predicate matchNoFile() {
    return Predicates.or(
        IntStream.range(0, 3000)
            .mapToObj(
                index ->
                    Predicates.and(
                        Predicates.equal("id", 2L * (index % OverloadCases.FILES_PER_COMMIT) + 1),
                        Predicates.notEqual("day", -PLAN_COUNT.incrementAndGet())))
            .toList());
  }
}
