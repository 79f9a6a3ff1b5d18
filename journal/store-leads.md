# Suspected faults of the store, S3 and backups

Models that read release 0.3.0 suspected these faults, and did not reproduce them.

## Reproduced and fixed

- [A rebuild fills the store](bugs/rebuild-fills-store-and-drops-drafts.md), and [the scrub starts again](bugs/status-ignores-bit-rot.md) after a restart.
- [Compaction during an outage](bugs/compaction-during-outage-lowers-redundancy.md) lowers the redundancy.
- [A drain never ends](bugs/drain-never-ends-with-wider-code.md) with a wider code.
- [A gateway's page](bugs/gateway-page-counts-as-damaged-object.md) counts as a damaged object.
- [A copy of an etcd disk](bugs/copied-etcd-disk-owns-bucket.md) owns the bucket.
- [A long history](bugs/long-history-exceeds-reply-limit.md) exceeds the limit on a reply.
- [A deleted snapshot](bugs/deleted-snapshot-lists-as-empty.md) lists as empty.
- [An interrupted restore](bugs/repeated-restore-drops-policy.md) loses a policy.

## Examined by reading only, and not changed

| Suspicion | Why it stays |
|---|---|
| Repair retries a target for ever that reports space and refuses puts | Nothing is lost, and `status` fails for the degraded chunks |
| On S3, `status` succeeds while objects are missing | It would have to list the bucket. `fsck` finds them, and the manual now says so |
| A full bucket never drops drafts | It errs on the side of keeping data |
| A tree `restore` leaves the mtime of a file with unchanged bytes | `diff` does not compare times either |
| `recover --new-cluster` on a stopped member cannot be cancelled | The command says that it applies at the next start |
