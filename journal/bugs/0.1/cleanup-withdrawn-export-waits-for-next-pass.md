# cleanup-withdrawn-export-waits-for-next-pass

- **Found by:** The simulation.
- **Symptom:** Simulation seed 880 ended with the manifests of an Iceberg export that nothing protected.
- **Cause:** The last pass withdrew the abandoned export, and left its objects to the next pass.
- **Fix:** A pass deletes the objects of an abandoned export that it withdraws, unless a lease protects them.
- **Cost:** One more probe of the head in such a pass.
- **Test:** The seed failed before the fix and passes after it.
