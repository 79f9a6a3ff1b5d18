"""Transactions, history, watches and clones on a sparsefs mount. Every error of the mount is an OSError."""

from sparsefs._distributed import ProcessGroup, edit_distributed
from sparsefs._edits import clone, edit, merge
from sparsefs._history import ByteRange, Revision, diff, log
from sparsefs._protocol import ConflictError, UnknownOutcomeError
from sparsefs._watch import Commit, Watch, watch

__all__ = [
    "ByteRange",
    "Commit",
    "ConflictError",
    "ProcessGroup",
    "Revision",
    "UnknownOutcomeError",
    "Watch",
    "clone",
    "diff",
    "edit",
    "edit_distributed",
    "log",
    "merge",
    "watch",
]
