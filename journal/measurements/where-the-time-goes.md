# Where the main job's time goes

This is one valid, model-made run of `testing/engine-bench/run` at a0e084f2, with [its default scenario](../../docs/benchmarks.md#the-scenario): 100 million rows, 300 streams, three merges of a million keys each minute, and 200 plans a second.
**It is smaller than the full job** of 20 merges and 5 million files. No cluster was available, so all processes shared one virtual machine with 32 Xeon cores, and a simulated store. With one machine, the percentiles below are of jobs or requests.
No speed work followed, and the load was not raised to the system's limit.

| Phase or request | Count | Half / 90% / last | Slowest 1% from | Limit, and how it is counted | Where the time went | Why the last ones were last |
|---|---|---|---|---|---|---|
| Loading the rows | 1 | 41 s; its tasks were not timed | | 32 s: its processor time on 32 cores | Of all cores: computing 78%, disk 2%, idle 20% | Not measured |
| The load, to each job's last commit | 305 jobs | 175 / 179 / 185 s | | 180 s: the schedule | Of all cores: computing 26%, network interrupts 2%, disk 0.2%, idle 72% | The three Flink jobs ended 5 s after their input. |
| Java append | 5,238 | 170 / 246 / 667 ms | 361 ms | 122 ms: the file's PUT and the log's, at the measured median of 61 ms | Waiting for the commit 53%, for the upload 39%, for the start of the append 4%; the rest 4% | 45 of the slowest 52 were due in the first 7 s, when all jobs start. |
| Spark micro-batch | 108 | 295 / 620 / 1,329 ms | 1,320 ms | 122 ms, as above | Not divided | The two slowest were their streams' first. |
| Merge of a million keys | 9 | 15.6 / 29 / 29 s | | 12 s: its 49 s of processor time on 4 task threads. Three at once on all cores would need 4.6 s. | Waiting for Spark's tasks 67%, for the commit 4%, for a turn 4%, for other requests 3%; the rest 22% | The three merges start together, and commit one after another. The first round, with the coldest code, took 17, 23 and 29 s, and the last 11, 12 and 16 s. |
| Delete of one user | 9 | 3.0 / 9.5 / 9.5 s | | 2.4 s: its 9.6 s of processor time on 4 threads | Waiting for Spark's tasks 59%, for the commit 10%, for a turn 7%; the rest 24% | The slowest overlapped the first merges' commits. |
| Iceberg load and plan | 36,000 | 107 / 180 / 1,420 ms | 832 ms | 29 ms: one GET that confirms the head | Waiting for the server 99% | All of the slowest 360 were due in the three periods in which the large merges committed. |

The limits from processor time count the work that this code did, including compilation, and so overstate what the hardware needs.

## Method

The benchmark's samples give the latencies; a copy of it wrote them all to a file. `/proc/stat` gives the cores' shares, and `/proc/PID/stat` each process's processor time.
The benchmark's workers, servers and store used 7.0 cores during the load, and the machine 9.1, partly for an unrelated build. Loopback carried 133 MB/s, and the disk wrote 22 MB/s.

Java Flight Recorder recorded every wait of at least 1 ms, with its stack, in the Spark drivers, the planning client and one of the ten writer processes. A share is the calling threads' wait at one call, over the sum of the latencies.
"The rest" is computing on that thread, or a wait that was not attributed. The servers were not profiled.

## What stands in the way

The machine mostly waits. An append takes 1.4 times its limit, nearly all of it in two round trips to the store. A plan takes 3.7 times its limit, and its tail follows the large commits.
Merges spend two thirds of their time in tasks. Their waits for a turn explain only a part of their tail.
