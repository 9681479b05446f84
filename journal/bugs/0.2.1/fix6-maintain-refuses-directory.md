# maintain refused a directory

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** `maintain DIRECTORY/` failed with "Invalid table name", although every command on a table accepts one.

**Cause.** `WorkerSettings` normalized it as a name.

**Fix.** It keeps a directory reference as it is.

**Cost.** None.

**Test.** `MaintainCommandTest`.
