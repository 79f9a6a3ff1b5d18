# A preempted sharded save loads with two steps mixed (a limit of saves in place)

Two ranks save a `torch.distributed.checkpoint` over the previous one, and one is killed in its shard. That shard returns to the
old step, whole, and the other has the new step. The old `.metadata` fits both, so the load succeeds. On a local disk the
truncated shard fails it.

Each file keeps its promise. The first rank's successful `fsync` must commit its shard (promise 1), and no request says that
the shards belong together.

[`sparsefs.edit_distributed`](../../docs/transactions.md) says so: see `examples/sharded_checkpoint.py`, and
`test_torch_distributed_checkpoint_has_one_step_after_a_rank_is_killed`.
