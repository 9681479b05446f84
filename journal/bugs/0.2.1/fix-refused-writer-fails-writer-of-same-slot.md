# A failing writer starved another one of its slot

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** While one job repeated an invalid batch, the large batches of another failed with `LeaseClosedException`.

**Cause.** The fix of [a refused rerun](core-rerun-refused-while-killed-run-commits.md) closes all leases of one of 64 slots at each refusal.

**Fix.** A writer whose lease is closed twice in one call moves to a lease that is labelled with its whole hash. Its own rerun still closes that. A lease for every writer was rejected, because a process may have thousands.

**Cost.** One more lease for each such writer.

**Test.** `BatchLeasesTest`. Only the bug's script covers the switch in `SequencedCall`.
