# Polars missed files with negative decimals

**Found by** model-made tests of 0b923a3e.

**Symptom.** `amount < 20` omitted a file whose only value was -19.99.

**Cause.** Polars 1.44 decodes Iceberg's minimal two's-complement bounds without their sign.

**Fix.** The export omits a negative decimal bound. A stored export of 0.2.0 has an older revision, so its publisher replaces it. Extending the sign to 16 bytes was rejected, because the specification requires the minimal form.

That alone [did not correct Polars's result](client4-polars-takes-omitted-decimal-bound-for-zero.md).

**Cost.** Readers of manifests prune no file by such a bound, and Spark reads files for its `min` or `max`.

**Test.** `IcebergLayoutTest.exportsNoNegativeDecimalBoundBecausePolarsDropsItsSign`.
