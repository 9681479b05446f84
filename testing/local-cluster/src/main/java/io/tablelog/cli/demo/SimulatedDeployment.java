package io.tablelog.cli.demo;

import io.tablelog.cli.cluster.LocalCluster;
import io.tablelog.cli.cluster.NodeRole;
import java.io.IOException;
import java.util.Map;

/** A deployment whose storage is the simulator. */
record SimulatedDeployment(LocalCluster cluster) implements DemoDeployment {
  @Override
  public Map<String, String> getEnvironment() {
    return cluster.getEnvironment();
  }

  @Override
  public String killServer(String address) throws IOException, InterruptedException {
    return killNode(NodeRole.SERVER, cluster.getServerAddresses().indexOf(address));
  }

  @Override
  public String killStorageNode() throws IOException, InterruptedException {
    return killNode(NodeRole.STORAGE, 0);
  }

  private String killNode(NodeRole role, int index) throws IOException, InterruptedException {
    String name = cluster.getNodes(role).get(index).name();
    cluster.killNode(name);
    return name;
  }
}
