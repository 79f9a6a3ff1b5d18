# etcd, its JSON gateway and gRPC

This entry was written after the fact. No comparison with another database, or with a gRPC client, was recorded when
the choice was made, and only [gRPC](#transactions-over-grpc) has been measured since. What follows is what the design uses, and what the choice has
been seen to cost.

## What the design takes from etcd

| Need | etcd's feature | Where |
|---|---|---|
| A commit moves the head, adds to the history and checks its pins at once | Transactions over several keys, with conditions | `metadata/history/commit.cc` |
| Pins and upload IDs that trust no clock | One revision counter that orders all updates | `Sequence` |
| The collector reads all roots as of one instant, in pages | Reads at a past revision | `KeyValueStore::scan` |
| No commit is lost with one machine | Raft | `sparsefs meta` |
| `cluster up` works without root or a service | One program with no dependencies, packaged by conda-forge and Debian | `environment.yml` |

Watches and leases are not used. The load is small: 600 hosts that each commit every three minutes make 3.3 commits
and 120 heartbeats a second, and one write took 2.3 to 3.6 ms ([metadata-transactions.md](metadata-transactions.md)).

## What etcd has cost

- It assumes that no disk goes back in time, which took a start-up protocol of our own, and code that reads and
  extends etcd's private log format ([etcd-restart.md](etcd-restart.md)).
- It keeps every old revision until someone compacts it, and at its quota it stops serving
  ([etcd-space.md](etcd-space.md)).
- A transaction has at most 128 operations by default, and all data must fit in one file on every member.
- conda-forge's newest build is 3.4.16, from 2021. `meta_node.etcd_program` exists for that reason.

## The gateway instead of gRPC

The gateway is JSON over HTTP/1.1 on etcd's client port. It needs nothing that the store's traffic does not need
already: the same HTTP client, mutual TLS, deadlines and JSON library. A gRPC client would add gRPC, protobuf and
generated code to the build and to the packages. The Python tests also talk to it with the standard library alone.

| Cost | Seen as |
|---|---|
| Latency | About 0.7 ms a transaction, and a small file's open, write and close take three |
| Replies are limited to 4 MiB | `scan` halves its page on that error |
| Errors must be told apart by their text | The client first read the field `error`. Debian's 3.5.16 sends only `message`, so a full database looked like an outage |
| It refuses client certificates that have a common name once etcd's user authentication is on | Such an etcd cannot be used |

`KeyValueStore` hides the transport from the rest of the code, so a gRPC client would replace only `src/etcd`. The
latency matters for small files, and not for a delta cycle of several seconds.

## Transactions over gRPC

Small files then became a target. A script sent the same transactions both ways, alternately, to one member on tmpfs on a loaded
Xeon (model 207). Medians of 100, in ms:

| Transaction | Gateway | gRPC |
|---|---|---|
| Read 1 inode | 1.32 | 0.58 |
| Read 4 | 1.77 | 0.63 |
| Read 63, as a listing does | 9.92 | 1.50 |
| 7 conditions and 9 puts | 2.12 | 0.76 |

So transactions and leader probes use gRPC, and administration stays on the gateway.

- **Not the gRPC library.** It has its own threads, TLS, reconnection and transparent retries, and the exactly-once rules need to
  know of every resend. nghttp2, which curl already brought in, frames the bytes of our own connections. A connection carries one
  request at a time, so timeouts, cancellation and failover are unchanged.
- **Not libprotobuf.** It needs `protoc` in the build, and etcd's `.proto` files with their gogoproto imports, for about 40 fields of
  two wire types. conda-forge has no protozero. The reader of etcd's log already had such a codec; both now share it, and the fuzzer
  has a target for replies.
- **The fault proxies** had to follow. The checker's relays HTTP/2. Those of the other tests do not offer HTTP/2, and so get the
  same messages over HTTP/1.1. The Python ones translate to the gateway's JSON, which left the tests' rules unchanged.
- The limit of 4 MiB on a reply was the gateway's. The client now enforces it.
