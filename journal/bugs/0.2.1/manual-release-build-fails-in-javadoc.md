# The documented release build failed in Javadoc

**Found by** model-made tests of 0b923a3e.

**Symptom.** `./mvnw -Prelease -DskipTests install` failed in `tablelog-promise-check`, depending on the order of a directory's files.

**Cause.** Javadoc 17 cannot resolve an inherited member type in an `implements` clause before it has read the supertype. Every check skipped Javadoc.

**Fix.** `KeyedRequest` writes `Request.Write`.

**Cost.** CI runs the release build.

**Test.** The job `release-build` of `testing/run-tests --all`. It shows the fault only with that file order, which the bug's script forces.
