# The packages of the client

## Problem

`io.tablelog.client` had 118 files in one package: the API, commits, sequencing, names and backup. Package-private access hid which of them depended on which, and 23 public classes said in their Javadoc that they were internal.

## Choice

The API types keep their names. The rest moved to nine packages under `client.internal`, by a tool that attributed the sources with javac and widened exactly the members that then crossed a package.

About 70 of those members belong to API types, such as the constructor of `Snapshot`. They are public now, and marked `@Internal`, which `PublicApi` skips. So `public-api.txt` did not change.

The API types call the internal packages, and those use the API's value types and exceptions. The cycle check ignores the first direction, and still applies among the internal packages.

## Options that lost

| Option | Why |
|---|---|
| Interfaces in `client`, with implementations in `internal` | It has no cycle and no `@Internal`, but turns `Table` and `Catalog` from classes into interfaces, which breaks compiled programs for no gain. |
| Move only the classes that need no hidden member of an API type | The session, the commit and the catalog would all have stayed. |
| A Maven module for backup | The manual shows `client.Backup` and `client.ReplicaPromotion`. A module would either rename them or split the package, and a program that depends on `tablelog-client` would stop compiling in both cases. The checks of names also read a replica's state. Backup got two packages instead. |

`BatchGroups` stays in `client`, because a released load generator calls it.
