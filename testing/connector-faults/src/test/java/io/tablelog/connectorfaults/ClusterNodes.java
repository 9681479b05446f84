package io.tablelog.connectorfaults;

import io.tablelog.cli.cluster.LocalCluster;
import io.tablelog.cli.cluster.NodeRole;
import java.util.List;
import java.util.Random;

/** The table servers and storage nodes. */
record ClusterNodes(LocalCluster cluster, EventsTable events) implements FaultTarget {
  @Override
  public List<String> getRoles() {
    return List.of("server", "storage node");
  }

  @Override
  public void injectFault(String role, Action action, Random random) throws Exception {
    while (events.table().getSnapshot().getRowCount() == 0) {
      Thread.sleep(500);
    }
    Thread.sleep(random.nextInt(8000));
    NodeRole nodeRole = role.equals("server") ? NodeRole.SERVER : NodeRole.STORAGE;
    String name = FaultTarget.chooseElement(cluster.getNodes(nodeRole), random).name();
    switch (action) {
      case KILL -> {
        cluster.killNode(name);
        Thread.sleep(2000);
        cluster.startNode(name);
      }
      case PAUSE -> {
        cluster.pauseNode(name);
        Thread.sleep(PAUSE_DURATION.toMillis());
        cluster.resumeNode(name);
      }
    }
  }
}
