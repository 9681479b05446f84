jobmanager.rpc.address: 127.0.0.1
jobmanager.bind-host: 127.0.0.1
taskmanager.host: 127.0.0.1
taskmanager.bind-host: 127.0.0.1
rest.address: 127.0.0.1
rest.bind-address: 127.0.0.1
rest.bind-port: 0
rest.retry.max-attempts: 1000
rest.await-leader-timeout: 1200s

# Flink's start scripts would compute these.
taskmanager.memory.task.heap.size: 256m
taskmanager.memory.task.off-heap.size: 256m
taskmanager.memory.framework.heap.size: 256m
taskmanager.memory.framework.off-heap.size: 256m
taskmanager.memory.managed.size: 256m
taskmanager.memory.jvm-metaspace.size: 256m
taskmanager.memory.jvm-overhead.min: 64m
taskmanager.memory.jvm-overhead.max: 64m
taskmanager.memory.network.min: 64m
taskmanager.memory.network.max: 64m
taskmanager.cpu.cores: 2

# One task manager can run both jobs while another is paused.
taskmanager.numberOfTaskSlots: 4
taskmanager.load-balance.mode: SLOTS
parallelism.default: 2

high-availability.type: zookeeper
high-availability.storageDir: file://$DIRECTORY/flink-recovery
high-availability.zookeeper.quorum: 127.0.0.1:$ZOOKEEPER_PORT
high-availability.zookeeper.client.session-timeout: 8s
heartbeat.interval: 1s
heartbeat.timeout: 8s
execution.checkpointing.interval: 1s
execution.checkpointing.dir: file://$DIRECTORY/flink-checkpoints
restart-strategy.type: fixed-delay
restart-strategy.fixed-delay.attempts: 1000
