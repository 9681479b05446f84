# Many small Iceberg appends exhausted a server's heap

Model-made tests of 0b923a3e found it.

**Symptom.** 60 commits of 8 files, each with 1,000 texts of 10 KB, caused an `OutOfMemoryError` with 1 GiB.

Its cause, fix and test are those of [overload-iceberg-appends-exhaust-server-heap](overload-iceberg-appends-exhaust-server-heap.md).
