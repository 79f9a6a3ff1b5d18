"""Transactions, history and clones on a sparsefs mount. Every error of the mount is an OSError."""

from sparsefs._distributed import ProcessGroup, edit_distributed
from sparsefs._edits import clone, edit, merge
from sparsefs._history import ByteRange, Revision, diff, log
from sparsefs._protocol import ConflictError, UnknownOutcomeError

__all__ = [
    "ByteRange",
    "ConflictError",
    "ProcessGroup",
    "Revision",
    "UnknownOutcomeError",
    "clone",
    "diff",
    "edit",
    "edit_distributed",
    "log",
    "merge",
]
