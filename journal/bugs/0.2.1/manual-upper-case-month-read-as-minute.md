# `retention=1M` meant one minute

**Found by** model-made tests of 0b923a3e.

**Symptom.** Cleanup deleted all history a minute after an operator had asked for a month.

**Cause.** `Units` ignored letter case.

**Fix.** A new duration with `M` is refused in every option and property. A stored one keeps its meaning, because refusing it would stop its table's cleanup. Keys such as `Retention` and `erasure_deadline`, which were stored without effect, are refused too.

**Cost.** None.

**Test.** `TablePropertiesTest`.
