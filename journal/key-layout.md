# Spreading keys over S3 prefixes

## Problem

This is arithmetic from S3's documented limit of 3,500 writes a second for each partitioned prefix; nothing here was measured on S3. Twenty copy-on-write merges each write 50,000 files of 300 MB
in 40 minutes. With 8 MiB parts, a file takes 36 parts and two more requests, so a merge sends about 800 writes a second and all of them 16,000. Keys start with the lease id, and leases that open
together had consecutive ids such as 1204410 to 1204429. S3 splits a busy key range after a while, but the next night's ids lie beyond all of those splits, so each night starts again on one partition.

## Options

| Option | Outcome |
|---|---|
| A hash of each file's name before the lease, as Iceberg's object storage layout has | The best spread. Cleanup could no longer list one lease with one request. |
| A hash of the lease as a new directory | Old clients still append in the old layout, so each lease needs a layout flag or two listings. Paths need a new encoding, and serialized allocators a new field. |
| Reverse the id's digits | Reversed ids collide with those of an upgraded table, and a trailing zero becomes a leading one. |
| Put three scattering digits in front of the id itself | Chosen. Key syntax, listings and clients stay as they are, and old clients' appends are spread too. It adds one or two bytes to a file's description. |

The digits are `100 + 377 n mod 610`. These are Fibonacci numbers, so consecutive ordinals land almost evenly apart, and the same 610 ranges recur every night, which keeps S3's splits useful.

| Load | Busiest range |
|---|---|
| 20 merges with consecutive leases, if S3 has split only by the first digit | at most 4 leases, 3,200 writes a second (`LeaseIdsTest`) |
| 200 merges with consecutive leases, split by three digits | 1 lease, 800 a second |
| 200 merges with unrelated leases, split by three digits | over the limit with 5 leases, which happens in some range on about 1.5% of nights (Poisson, mean 0.33) |

One lease above 3,500 writes a second still depends on S3 splitting within it, by the random file names.

## What went wrong

Ids no longer order leases. A search for comparisons found cleanup's and the checkpointer's, and missed the Iceberg export's, which its test of hourly replacement caught.
`LeaseIds` is now the only class that interprets an id.
