package io.tablelog.bench.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.bench.check.Findings;
import io.tablelog.bench.check.HistoryChecker;
import io.tablelog.bench.driver.SystemProvider;
import io.tablelog.bench.driver.SystemSettings;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.history.ReadCall;
import io.tablelog.bench.history.TableHistory;
import io.tablelog.bench.load.ClientShare;
import io.tablelog.bench.load.Clients;
import io.tablelog.bench.load.Infrastructure;
import io.tablelog.bench.load.LoadGenerator;
import io.tablelog.bench.load.LoadedTable;
import io.tablelog.bench.load.Measurements;
import io.tablelog.bench.load.RunClock;
import io.tablelog.bench.load.SimulatedClients;
import io.tablelog.bench.workload.Fault;
import io.tablelog.bench.workload.TableGroup;
import io.tablelog.bench.workload.Workload;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class PeerSystemTest {
  private static final String WORKLOAD =
      """
      {"seed": 1, "duration_s": 1, "storage_profile": "none",
       "cleanup": {"interval_s": 1, "retention_s": 1, "lease_timeout_s": 1},
       "tables": [{"file_count": 3000, "partition_count": 50,
         "writers": [{"count": 3, "interval_s": 0.4, "files_per_batch": 2}],
         "dashboards": [{"count": 4, "interval_s": 0.3,
           "predicate_mix": {"partition": 1, "range_scan": 1, "key_lookup": 1, "full_scan": 1}}]}]}
      """;

  @Test
  void icebergHistoryPassesChecker() throws IOException, InterruptedException {
    checkPeer(new IcebergProvider());
  }

  @Test
  void deltaHistoryPassesChecker() throws IOException, InterruptedException {
    checkPeer(new DeltaProvider());
  }

  private static void checkPeer(SystemProvider provider) throws IOException, InterruptedException {
    Workload workload = Workload.parseJson(WORKLOAD);
    provider.checkSupported(workload);
    ObjectStore store = new MemoryObjectStore(InstantSource.system());
    try (SystemUnderTest system =
        provider.openSystem(
            new SystemSettings(
                store, store, List.of(), workload.cleanup(), Duration.ZERO, Optional.empty()))) {
      TableGroup group = workload.tables().get(0);
      TableHistory history = new TableHistory(system.preloadTable("t", group, workload.seed()));
      List<LoadedTable> tables = List.of(new LoadedTable("t", group, 0, history));
      Infrastructure infrastructure = new MemoryInfrastructure(store);
      RunClock clock = new RunClock();
      Measurements measurements = new Measurements();
      Clients clients =
          new SimulatedClients(
              workload,
              ClientShare.ALL,
              system,
              infrastructure,
              clock,
              ReadCall.Consistency.LINEARIZABLE,
              measurements);
      LoadGenerator generator =
          new LoadGenerator(workload, system, infrastructure, clock, measurements);
      clients.connectClients(tables);
      generator.startClock(Optional.empty());
      generator.runLoad(tables, clients);
      SystemUnderTest.FinalState state = system.readFinalState("t", history.getPreload().version());
      Findings findings = new Findings();
      HistoryChecker.checkHistory(history, state.log(), workload.cleanup(), 0, findings);

      assertThat(measurements.getErrorCounts()).isEmpty();
      assertThat(findings.getExamples()).isEmpty();
      assertThat(history.getReads()).isNotEmpty();
      assertThat(state.log()).isNotEmpty();
      assertThat(state.files().fileCount()).isEqualTo(3000 + 2L * state.log().size());
    }
  }

  private record MemoryInfrastructure(ObjectStore store) implements Infrastructure {
    @Override
    public ObjectStore getStore() {
      return store;
    }

    @Override
    public void createEmptyObjects(List<String> keys) {
      keys.forEach(key -> store.putObject(key, new byte[0]).join());
    }

    @Override
    public void applyFault(Fault fault) {
      throw new UnsupportedOperationException("The workload has no faults");
    }
  }
}
