# A removal after `replaceVector` kept the file

- **Found by** a model tester.
- **Symptom.** A transaction gave a file a vector, removed it, and committed. The file's other rows stayed.
- **Cause.** `replaceVector` had already removed the file, and its replacement stayed among the additions.
- **Fix.** `removeFiles` cancels that replacement. A path that the caller has added with `addFiles` stays, as restores and row changes need.
- **Cost.** A transaction keeps a second description of each file that it passes to `replaceVector`.
- **Test.** `VectorRemovalTest`.
