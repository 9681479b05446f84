# A migration kept a source's wrong bounds

Model-made tests of 0b923a3e found it.

**Symptom.** Queries missed rows, and a delete removed a whole file by its declared bounds.

**Cause.** The inspection compared only the row count.

**Fix.** An inspected file gets the statistics of its footer or its values. `--inspect-sample` refuses a contradiction in its sample. The first run after 0.2.0 replaces wrong descriptions. Cost: columns without bounds in the footer are read, such as INT96 timestamps.

**Test.** `UntrustedSourceTest.correctsWrongBounds` and `correctsTheFilesThatAnEarlierReleaseCommitted`.
