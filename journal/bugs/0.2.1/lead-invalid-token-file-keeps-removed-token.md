# A token survived its removal from a file that became invalid

**Found by** model-made tests of 0b923a3e.

**Symptom.** An entry was deleted, which left a trailing comma, and its token could still commit.

**Cause.** An invalid file kept the whole previous policy.

**Fix.** Once two reads give the same invalid text, only the grants that it still has, unchanged and outside comments, stay. The second read protects against a file that is being written. Denying everything was rejected, because one typing error would stop all jobs. Searching for the hashes was rejected, because it keeps a commented or narrowed entry.

**Cost.** An entry with a typing error is denied until it is corrected. The state is only logged.

**Test.** `SecurityTest.revokesWhatAFileThatStaysMalformedHasLost`.
