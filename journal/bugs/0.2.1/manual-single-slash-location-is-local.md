# `s3:/bucket` was a local directory

**Found by** model-made tests of 0b923a3e.

**Symptom.** A backup succeeded, and the bucket had no replica.

**Cause.** Only a location with `://` counted as a URI.

**Fix.** `ObjectStores.openStore` refuses a location that starts with a scheme and a slash, or with `s3:`.

**Cost.** A relative directory of such a name needs `./`.

**Test.** `ObjectStoresTest`.
