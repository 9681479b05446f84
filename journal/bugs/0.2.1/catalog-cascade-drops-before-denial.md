# Spark's CASCADE dropped tables before its denial

**Found by:** A model-made review of 0b923a3e.

**Symptom:** A token with rights on the tables, but not on their namespace, dropped them and then failed.

**Cause:** The right was checked only by the last request.

**Fix:** Spark first tries to drop the namespace, which checks the right. That costs one refused request.

**Test:** `SecureServerIT.dropsNoTableOfANamespaceThatItsTokenMayNotDrop`.
