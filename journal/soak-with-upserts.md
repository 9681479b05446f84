# An hour of upserts under request limits

## The question

Runs of one minute end before the first cleanup pass, the first replacement of a lease and the first rewrite of a settled file. Do latency, memory,
files, deleted rows and garbage stay flat for an hour of upserts and appends, under S3's request limits? A shared host cannot tell, because its other
work changes latency more than the table does. The smallest setup that can is one machine that runs nothing else, with about 20 cores.
