# An unsupported rename blocked adopt --force

Model-made tests of 0b923a3e found it.

**Symptom.** A catalog answered the rename with status 400, 405 or 406, and `adopt --force` failed too.

**Cause.** Only 403 and 501 counted as refusals.

**Fix.** Those statuses count too. Other failures stay errors, because the request may have landed.

**Test.** `RestSourceTest`.
