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

## The other keys at ten times the load

This too is arithmetic, for 3,000 writers at 300 commits a second and 20,000 dashboards at 2,000 plans a second. A prefix allows 5,500 reads a second.

| Keys | Requests a second | Within the limit |
|---|---|---|
| Streams' data files | 600 writes over 610 ranges | Yes, even if S3 never splits the prefix |
| Deletions: 10 million merged and 52 million compacted files a day | 720 on average, over the same ranges | Yes, even unsplit, because [they take only the free rate](throttling.md) |
| 200 copy-on-write merges | 160,000 writes | Only once S3 has split `data/` at least 46 times. Until then uploads are throttled, and so are commits that still share their partition. |
| `log/`, writes | about 16, at any load, because each waits for the previous one | Yes |
| `log/`, reads by servers | about 140 for each server in `kobalt.json`, mostly head probes, which all waiting plans share | Yes, up to about 40 servers for one table |
| `log/` and packs, reads by dashboards without servers | 2,000 times about 17, because each is 10 s behind | No. At the user's own load it is 3,400. |
| Exported manifests, read by stock Iceberg clients that cache nothing | 2,000 times 4 | Only if S3 splits between the manifests; server planning reads none |

So no further key is spread. Hashing log keys would not help the dashboards much: they all read the same newest objects, and S3 cannot split one key. It would also
change the one name that every released client must find. That load needs servers.

## What went wrong

Ids no longer order leases. A search for comparisons found cleanup's and the checkpointer's, and missed the Iceberg export's, which its test of hourly replacement caught.
`LeaseIds` is now the only class that interprets an id.
