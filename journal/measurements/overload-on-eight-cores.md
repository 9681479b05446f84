# Overload and restarts on 8 cores

Each row is one model-made run of 1f30cb8e, with every process on 8 cores that no other job used. The host's other cores were busy. No run had a violation.

| Workload | Result |
|---|---|
| `plan-overload.json` | All 850,000 plans and 3,600 appends finished. The slowest took 61 s and 2.6 s. |
| `restart.json` | All calls finished. Appends that were due around the restart took up to 16 s. |
| `testing/interop/measure_export.py`, with 4 columns | No load failed in any phase. At 2,000 a second, the slowest of 30,430 took 374 ms. |
| `direct-writers.json`, without servers and with two | All 2,400 measured appends finished in both. |
| Direct writers of 667468c beside new servers | [They starved if they were farther from the store](../bugs/0.1/log-old-direct-writers-starve.md). |

The [burst beside 1,000 tables](../bugs/0.1/log-burst-beside-many-tables.md) has its own record.
