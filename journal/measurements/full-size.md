# The whole main job, with 5 million files

## The questions

[The runs of 0.2.1](full-size-0.2.1.md) had no cold files, and none with merges was checked to its end. Twenty merges need 80 task threads, and 600 streams and their dashboards need more, so one machine of 32 cores measures only itself.

1. Does `--preset full` run at all with 5 million files, and how long do its load and its check take? What does 0.2.1 reach on it?
2. With the lock queue, added positions and the sequencer's pipeline, when does the last merge commit, for each `--merge-overlap`, and what do the streams wait for meanwhile?

The smallest cluster that gives each merge its four threads and each role its own machines has 12 for clients, 6 for the store, 2 servers, 2 sequencers and a worker.
The store needs two replica groups, because one would keep a whole copy of the table and its rewrites on each disk.
