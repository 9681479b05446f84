# Measurements

Each file records runs of one commit, with their method. [Performance](../../docs/performance.md) has the current figures.

- [An hour of upserts under request limits](soak-with-upserts.md)
- [Baseline](baseline.md)
- [Comparing the baseline and the peers on one machine](workload-runs.md)
- [Earlier runs of the engine benchmark](engine-benchmark-runs.md)
- [Failover at peak](failover-at-peak.md)
- [Many machines, and a long run](cluster-runs.md)
- [One merge of 50,000 files](long-merge.md)
- [Overload and restarts on 8 cores](overload-on-eight-cores.md)
- [Performance of the first two releases](earlier-performance.md)
- [Recovery and storage requests on saturated machines](saturated-recovery.md)
- [Runs at three table sizes](scale-runs.md)
- [Runs of the simulator](simulator-runs.md)
- [Runs on many machines](many-machines.md)
- [Ten times the load](ten-times-load.md)
- [The commit rate of a saturated server](commit-capacity.md)
- [The main job at full size, in 0.2.1](full-size-0.2.1.md)
- [The whole main job, with 5 million files](full-size.md)
- [The large load](large-load.md)
- [The last checks of 0.2.1](checks-of-0.2.1.md)
- [Timings of single components](component-timings.md)
- [What the declarations, transforms and groups cost the main job](cost-of-declarations-and-transforms.md)
- [What the fixes to 0.2.0 cost the main job](cost-of-the-fixes-to-0.2.0.md)
- [Where the main job's time goes](where-the-time-goes.md)
