# Polars 1.38 misses NaN in a filter on `/iceberg-v3`

**Still open.** Found by model-made tests of the release candidate.

**Symptom.** `x > 0` in a scan omits the rows with NaN, which the same filter returns after `collect()`. `/iceberg` and Polars 1.44 return them.

**Cause.** Not traced. The likely one is that Polars 1.38 leaves the filter on format 3 to pyiceberg, in which no comparison with NaN is true. No fix was tried.

**Test.** `test_nan_exceeds_zero_on_format_3` in `testing/interop/test_reader_defects.py`, expected to fail with Polars 1.38.
