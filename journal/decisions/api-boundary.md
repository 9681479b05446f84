# The boundary of the public API

**Problem.** Nothing said which public classes a program may use. A model-made review found that `Catalog` and `DataEngine` reached 187 types, 74 of them
protobuf's, so any change of the engine or of a message was a change of the API.

| Option | Result |
|---|---|
| One `api` module of interfaces, as in Iceberg | Not built. The manual's types are final classes in several modules, and they had to keep their names. |
| An annotation on internal members | Not built. The members would still be callable, and still be in the Javadoc. |
| A comparison with the released jars | Not built. They are not published, and the build must work without the repository's history. |
| Entry points, the types that they reach, and a file of signatures | Chosen. It needs only ArchUnit, which the build already had. |

`PublicApi` lists the packages that a signature may name, so a new engine package is internal by default. The members that broke that rule moved to
`TableDefinitionCodec`, `PredicateCodec`, `ErasureQueries`, `Compactors`, `SourceInputs` and `FileList`, or became package-private.

**What stays public.** `Scheduler` names only JDK types, and is how a program supplies a clock. `BoundPredicate` evaluates a predicate on a file's statistics.
The methods for groups of batches on `AsyncTransaction` are meant for the sequencer, but it is in another package, so they are public and recorded.

**Limits.** The check compares signatures, not behaviour, nullness annotations or the values of constants. An addition is protected only once it is recorded.

**Cycles.** No class of `jobs` used the planner. The cycle was between root directories: `jobs` used `rows/parquet`, and `rows/planner` used `jobs`. Moving `jobs`
into `rows` removed it. A second one, between `cli` and `testing`, ended when the commands that need the simulator became plugins. That also gave the server archive,
which has 144 MB instead of 300 MB.
