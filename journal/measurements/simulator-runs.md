# Runs of the simulator

## Measurements

`ClusterBenchmark`, in the module's test sources, takes a node count, a client count, the seconds per phase and a number of objects to preload:

```sh
./mvnw -q -pl testing/simulator test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -cp "testing/simulator/target/classes:testing/simulator/target/test-classes:$(cat testing/simulator/target/classpath)" \
    io.tablelog.simulator.ClusterBenchmark 200 16 40 0
```

Sixteen closed-loop clients create 2 KiB objects and read them through random nodes. The two clusters ran at the same time, once, on one 32-core
AMD EPYC virtual machine that other work kept at a load average of 45 to 95, so the figures are noisy and pessimistic.

| | 3 nodes | 200 nodes |
|---|---|---|
| `s3-standard` PUT, p50 / p99 | 62.5 / 143 ms | 63.4 / 144 ms |
| `s3-standard` GET | 29.3 / 118 ms | 30.2 / 127 ms |
| `s3-express` PUT | 20.9 / 50 ms | 27.1 / 62 ms |
| `s3-express` GET | 7.4 / 30 ms | 12.6 / 40 ms |
| `none` PUT | 5.7 / 22 ms | 11.6 / 35 ms |
| `none` GET | 2.7 / 15 ms | 7.3 / 23 ms |
| CPU of all nodes per request, `none` | 0.7 ms | 4.8 ms |
| Start until all nodes vote | 2.4 s | 27 s |
| Largest resident memory: new; idle after the load | 91; 158 MiB | 83; 104 MiB |

The memory figures are those of the serial collector, which nodes use in clusters of more than 24. In smaller clusters a node uses G1: it
starts at about 150 MiB, its heap grows to at most 2 GB under load, and it shrinks after 5 to 10 s without requests.

A large cluster needs about a minute of traffic before its JVMs reach these figures. Clusters above 200 nodes are not measured.

With one million objects on three nodes (`ClusterBenchmark 3 16 3 1000000`, the same machine): bulk creation takes 17 s and a bulk existence check 28 s.
After a restart of all nodes they vote in 16 s, and a node with an empty disk votes in 27 s. Resident memory is then 160 to 177 MiB.
