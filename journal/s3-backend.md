# The S3 backend

All times come from a 32-core machine with a load average of 28 to 90 from other jobs, against MinIO on loopback.
Nothing was run against Amazon's service.

## A verified range read in one request

A block is verified by its hash, and the hashes by the chunk ID, so every read needs all 64 hashes of a chunk (2 KiB).
S3 serves one range in a GET. The options were compared on paper:

| Where the hashes are | Cost |
|---|---|
| A header or trailer | Two GETs for a cold random read, or up to 4 MiB fetched for one block |
| User metadata (`x-amz-meta-`) | The limit is 2 KB, and the hashes take 2.7 KB in base64 |
| A table before every block | 3.1% more bytes |
| **A table between the blocks of each pair** | 1.6% more bytes; one block costs 66 KiB |
| A table in the middle of four blocks | 0.8% more bytes; half of the random reads fetch 130 KiB |

The pair layout never fetches an unneeded block. It costs one copy of the data in each direction. `verify` encodes the
object again and compares it, because a whole-chunk read uses only the first table and would miss damage in the others.

There is one stored copy, so a PUT that is damaged in transit must fail: it carries a CRC-32C, computed with ISA-L.

## Deadlines

The SDK has timeouts per client, not per request, and its cancellation hook runs only when data flows. A request to a
silent server would outlast `io_timeout` and block a shutdown. Running each request on a pool thread and abandoning it
would work, but doubles the threads and leaves buffers in use. The SDK's curl client has a virtual hook for the options
of each request; a subclass sets curl's timeout from a thread-local context, and polls the stop token in the progress
callback. The SDK's retries are off, so the project's one backoff policy applies, and each failure shrinks the transfer
window.

Slow requests are not hedged. On Amazon S3 that may matter for the p99 of a flush; it needs a measurement there.

## What S3 documents, and what follows

- 3,500 writes and 5,500 reads a second for each partition; partitions are added gradually, with 503 replies meanwhile.
  So keys start with hash bits, and a 503 is retried until the deadline and not a fixed number of times.
- A listing has at most 1,000 keys a page, and a 200 reply may hold invalid XML. A reply without a bucket name, or a
  truncated one without a token, is retried.
- A batch delete takes 1,000 keys, needs Content-MD5, and reports failures by key inside a 200 reply. Only those keys
  are sent again. An SDK bug report (aws-sdk-rust 873) shows a whole `SlowDown` document arriving in place of the
  result; a test injects it with status 200.

The first plan listed 256 shards in every sweep. At the default interval of 10 s that is 2.2 million LIST requests a day
for an empty filesystem. A shard is now split only when its first page is full.

## Binding the prefix to etcd

A cluster ID in the bucket stops a foreign etcd from sweeping. It does not stop the opposite mistake: a mount with a
mistyped prefix would find it unused, claim it, and commit chunks that no other host can read. So etcd also stores the
marker, once it has been read back from the bucket, and a bound cluster never creates a second one. The marker's bytes
depend only on the cluster ID and the location, so hosts that start together agree even on a server that ignores
`If-None-Match`. A prefix with chunks and no marker is never claimed.

## Instance metadata

The SDK's default client configuration asks the instance metadata service for the region. That is off. Static keys from
the environment or a profile get their own provider, so the default chain is not even constructed. This rests on the
code, not on a trace: every test sets `AWS_EC2_METADATA_DISABLED`. The SDK is initialized only if the backend is S3.

## Speed against s3fs

| Setup | First cycle | Second cycle |
|---|---|---|
| 1 GiB file, 30 deltas, disk, load 80 | 3.3x (2.5-4.7) | 5.2x (4.5-8.7) |
| 2 GiB file, 60 deltas, tmpfs, load 28-63 | 5.2x (3.4-6.6) | 9.8x (5.4-14.1) |

The target is 8x, and only one of the four medians reaches it. sparsefs uploads each delta once and fetches nothing,
and the server is the larger cost: MinIO used 6.3 to 8.6 CPU seconds for each GiB, and the mount 2.6 to 5.9, on a machine
with no idle core. The first cycle also opens the connections and grows the transfer window from 24 MiB; their shares
were not measured. The figures should be taken again on an idle machine, at the default 4 GiB.

Wrong guess: over plain HTTP the SDK signs the body with SHA-256, which looked like the cost to remove. A trailing
checksum (`aws-chunked`) in place of the header gave cycles of 0.47 to 1.08 s against 0.64 to 2.09 s, with medians of
0.78 and 0.85 s in six cycles each: within the noise. It saved the mount about 0.5 to 1 CPU second for each GiB. The
header stayed, because it needs no special body encoding from the server, and HTTPS does not sign the body anyway.

A cycle makes 350 to 540 requests for each GiB, not the 256 of full chunks, since the ends of deltas make smaller
chunks. A cold read of the edited file makes 450 to 500, against 106 for s3fs.

### The run for release 0.1.0

`make bench-s3` runs sparsefs, s3fs 1.97 and rclone 1.73 alternately on one MinIO server over plain HTTP on loopback.
These figures are for `BENCH_ARGS="--size 2048 --deltas 60 --data-directory /dev/shm"`: a 2 GiB file, about 0.5 GiB of
deltas a cycle, and all data on tmpfs. **Other jobs loaded the machine (load average about 45 on 32 cores)**, so the
times are noisy. Each is the median and range of three rounds, and ends when the data is in the bucket.

| Step | sparsefs | s3fs | rclone | Speed against s3fs | Requests per GiB: sparsefs, s3fs, rclone |
|---|---|---|---|---|---|
| First cycle of a mount | 0.42 s (0.32-0.45) | 3.1 s (3.0-3.1) | 9.4 s (8.7-9.7) | 7.3x (6.9-9.5) | 558, 553, 941 |
| Second cycle | 0.34 s (0.34-0.40) | 3.4 s (2.7-3.6) | 7.4 s (7.4-7.4) | 9.1x (8.0-10.0) | 372, 546, 861 |
| Publish | 1.7 s (1.6-1.8) | 4.5 s (4.4-9.3) | 11.7 s (11.3-13.0) | 2.7x (2.5-5.9) | 256, 105, 207 |
| Cold read, 8 threads | 0.9 s (0.8-0.9) | 2.7 s (2.5-2.8) | 3.5 s (3.3-3.8) | 3.0x (2.9-3.1) | 448, 106, 9 |

For each byte written in the first cycle, sparsefs sent 0.99 bytes and fetched none; s3fs sent 0.89 and fetched 3.3;
rclone sent 4.1 and fetched 3.7. The target of 8x s3fs is met from the second cycle on.

## The cost of linking the SDK

The binary loads 47 shared libraries in place of 17. `sparsefs --version` went from 8 to 17 ms (minimum of 30 runs;
medians 11 and 23 ms), and the tarball from 30 to 51 MB. A plugin would save the 10 ms and add a second binary
interface, so the SDK is linked directly.

The bundled libcurl has the build environment's CA path compiled in, which does not exist on another machine. So
`s3.ca_file` defaults to the system's bundle.

## How often to collect

Collection first shared the 10 s pause of repair and compaction, with a note in the manual to raise it. A sweep lists
every object, so its cost grows with the store. These figures are calculated, not measured, for 10 TB in 4 MiB objects
(2,400 pages), assuming $0.005 for 1,000 LIST requests and $0.023 a GB-month ($7.70 a day):

| Pause | Listing a day | Share of the storage bill |
|---|---|---|
| 10 s | up to $104 | 1,350% |
| 10 min | $1.73 | 22% |
| 30 min | $0.58 | 7% |
| 1 h | $0.29 | 4% |

The share does not depend on the size. A longer pause keeps garbage for half of it on average, which matters for a
fleet that rewrites its whole store every two hours, and the stalled-maintenance alert fires after an hour, so the
default is 30 minutes. It is a key of its own, because compaction must still follow a commit within seconds.

## What real services do that MinIO does not

A mock that replayed documented replies showed five wrong assumptions.

| Assumption | What happened | Now |
|---|---|---|
| A 403 or a 400 is final | One `ExpiredToken`, or a clock step, gave EIO at once | They are retried. The SDK takes its signing clock from the reply's `Date` |
| The SDK keeps credentials current | It keeps a file's key for five minutes, and sends unsigned requests while a source is down | A refusal replaces the provider, at most once a second |
| `status` sees what mounts see | It has its own, fresh key | Heartbeats carry each process's lasting problems |
| Any prefix can be listed | Directory buckets need a trailing slash, and a sweep split at `chunks/0` | Up to 32 pages as a whole, then the 256 directories |
| A server ignores `If-None-Match` if it lacks it | Some answer 501 | The marker is then written without it; every host writes the same bytes |

Retrying every 403 would have been simpler, but a mistyped key or a missing permission would then hang for five minutes. So a
wrong key is transient only if the same process has had it accepted, and `AccessDenied` never. The first attempt also retried
`AccessDenied` if the source had no credentials afterwards. A test caught the race: the source came back in between. The provider
now keeps its last credentials, so no request is unsigned.

Going straight from one page to 256 listings would cost a store of 1,001 objects 257 requests for each sweep. With the 32
pages first, a sweep repeats at most 32 requests.
