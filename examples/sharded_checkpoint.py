"""Saves a `torch.distributed.checkpoint` over the previous one, so that a preempted job never leaves two steps mixed.

All shards change in one step, and only the chunks that differ from the previous checkpoint are uploaded.

    pip install ./python
    torchrun --nproc-per-node 2 examples/sharded_checkpoint.py DIRECTORY
"""

import sys
from typing import Any

import torch.distributed.checkpoint  # type: ignore[import-not-found]

import sparsefs


def save_checkpoint(state: dict[str, Any], path: str) -> None:
    with sparsefs.edit_distributed(path, torch.distributed, is_directory=True) as copy:
        torch.distributed.checkpoint.save(state, checkpoint_id=copy)


if __name__ == "__main__":
    torch.distributed.init_process_group("gloo")
    for step in range(3):
        save_checkpoint({f"rank{torch.distributed.get_rank()}": torch.full((1 << 20,), float(step))}, sys.argv[1])
    torch.distributed.destroy_process_group()
