package io.tablelog.cli.cluster;

import io.tablelog.cli.framework.CommandPlugin;
import io.tablelog.simulator.StorageNodeCommand;
import picocli.CommandLine.Command;

/** Makes the simulator's command a subcommand of {@code tablelog}. */
@Command(name = "storage-node")
@CommandPlugin.HelpOrder(1)
public final class StorageNodePlugin extends StorageNodeCommand implements CommandPlugin {}
