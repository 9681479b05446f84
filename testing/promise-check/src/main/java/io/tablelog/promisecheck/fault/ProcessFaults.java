package io.tablelog.promisecheck.fault;

import io.tablelog.promisecheck.fault.TcpProxy.Mode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The faults of clients and of table servers. */
final class ProcessFaults {
  private ProcessFaults() {}

  static List<Fault> createClientFaults(Deployment deployment) {
    return createCommonFaults("client", deployment.clients);
  }

  static List<Fault> createServerFaults(Deployment deployment) {
    List<ChildProcess> servers = deployment.servers;
    List<TcpProxy> proxies = deployment.serverProxies;
    List<Fault> faults = createCommonFaults("server", servers);
    faults.add(
        new Fault(
            "server: SIGTERM",
            (index, millis) -> restartProcess(servers.get(index), false, millis)));
    for (Mode mode : List.of(Mode.HOLD_ALL, Mode.HOLD_RESPONSES)) {
      faults.add(
          new Fault(
              "server: link to clients " + mode,
              (index, millis) -> applyMode(proxies.get(index)::setMode, mode, millis)));
    }
    faults.add(
        new Fault(
            "server: all unreachable",
            (index, millis) ->
                applyMode(
                    mode -> proxies.forEach(proxy -> proxy.setMode(mode)), Mode.RESET, millis)));
    if (deployment.settings.erasure() || deployment.settings.scenario().hasPrimaryKey()) {
      faults.addAll(createWorkerFaults(servers));
    }
    return faults;
  }

  private static List<Fault> createWorkerFaults(List<ChildProcess> servers) {
    return List.of(
        new Fault(
            "worker: SIGKILL",
            (index, millis) ->
                servers.get(index).listWorkers().forEach(ProcessHandle::destroyForcibly)),
        new Fault(
            "worker: SIGSTOP",
            (index, millis) -> {
              for (ProcessHandle worker : servers.get(index).listWorkers()) {
                ChildProcess.sendSignal(worker, "STOP");
                Thread.sleep(2 * millis);
                ChildProcess.sendSignal(worker, "CONT");
              }
            }));
  }

  private static List<Fault> createCommonFaults(String role, List<ChildProcess> processes) {
    List<Fault> faults = new ArrayList<>();
    faults.add(
        new Fault(
            role + ": SIGKILL",
            (index, millis) -> restartProcess(processes.get(index), true, millis)));
    faults.add(
        new Fault(
            role + ": SIGSTOP",
            (index, millis) -> {
              processes.get(index).sendSignal("STOP");
              Thread.sleep(2 * millis);
              processes.get(index).sendSignal("CONT");
            }));
    for (Mode mode : List.of(Mode.HOLD_ALL, Mode.HOLD_RESPONSES, Mode.RESET)) {
      faults.add(
          new Fault(
              role + ": link to storage " + mode,
              (index, millis) ->
                  applyMode(processes.get(index)::setStorageMode, mode, 2 * millis)));
    }
    faults.add(
        new Fault(
            role + ": SIGKILL with requests in flight",
            (index, millis) -> {
              ChildProcess process = processes.get(index);
              process.setStorageMode(Mode.HOLD_ALL);
              Thread.sleep(500);
              restartProcess(process, true, millis);
              process.setStorageMode(Mode.OPEN);
            }));
    return faults;
  }

  private static void restartProcess(ChildProcess process, boolean forcibly, long downMillis)
      throws IOException, InterruptedException {
    process.endProcess(forcibly);
    Thread.sleep(downMillis / 2);
    process.startProcess();
  }

  private static void applyMode(Consumer<Mode> link, Mode mode, long durationMillis)
      throws InterruptedException {
    link.accept(mode);
    Thread.sleep(durationMillis);
    link.accept(Mode.OPEN);
  }
}
