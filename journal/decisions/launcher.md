# The launcher

## Building without disturbing running processes

`./tablelog` must rebuild after a change, while nodes of an earlier build still run and while Maven may
be working in the same checkout. Running from `*/target` fails both: a rebuild replaces jars under live
JVMs, and classes compiled without lint look up to date to the next linted build.

So the launcher checksums the sources, builds a copy of them, and installs into an immutable directory
under `target/launcher` with the layout of the release archive. Both then run the same `bin/tablelog`. The
price is a full rebuild after any change: about a minute on a loaded 32-core host, class data archive
included.

## Start-up

A training run records the classes that the common commands load, and a static class data archive holds
them. Three alternating runs each, local warehouse, OpenJDK 17.0.15, a shared 32-core host with a load
average near 60:

| Command | Archive | Wall time (s) | User CPU (s) |
|---|---|---|---|
| `describe` | the JDK's default | 0.69, 0.74, 0.75 | 1.78, 1.91, 1.68 |
| `describe` | ours | 0.53, 0.52, 0.55 | 0.96, 0.97, 0.99 |
| `append` of 2 rows | the JDK's default | 1.77, 1.80, 1.84 | 3.51, 3.43, 3.63 |
| `append` of 2 rows | ours | 1.34, 1.29, 1.42 | 2.49, 2.62, 2.65 |

The first measurement showed no gain. That installation had a space in its path, and `-Xlog:class+load`
showed every application class coming from its jar; after a rename, 37 did.

`Main` also builds the picocli model only of the subcommands that the arguments name. I did not measure
that change by itself.

## Library versions in a user's project

A project that depended only on `tablelog-client` could commit, but every scan threw `IncompatibleClassChangeError`. Maven applies
only the root project's dependency management, so the project got gRPC's Android build of Guava, whose `Supplier` does not extend the
JDK's. No test in the reactor could see this, because all inherit the parent's versions.

Declaring Guava in each library module fixed that project, but not one that lists gRPC itself. Compiling the libraries against the
Android build showed that only four calls of `Suppliers.memoize` differed; they now go through `LazyValues`. The module
`consumer-check` has no parent, and commits and scans with the Android build.
