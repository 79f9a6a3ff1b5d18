"""Keeps the tensors of a safetensors checkpoint in memory, and current: each commit costs only its changed bytes.

PYTHONPATH=python .env/bin/python examples/follow_model.py FILE
.env/bin/python examples/patch_tensor.py FILE b 0.5     # on any host
"""

import argparse
import json
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy

import sparsefs

# NumPy has no bfloat16, so such a tensor is its bits. torch.frombuffer() gives the same views with every type.
DTYPES = {"BF16": "<u2", "F16": "<f2", "F32": "<f4", "F64": "<f8", "I8": "i1", "I32": "<i4", "I64": "<i8"}


class Model:
    """`tensors` are views of one copy of the file, so an update in place changes them."""

    def __init__(self) -> None:
        self.sequence: int | None = None
        self.tensors: dict[str, numpy.ndarray] = {}
        self._contents = bytearray()

    def load_revision(self, path: Path, sequence: int) -> None:
        self._contents = bytearray(path.read_bytes())
        self._parse_header(sequence)

    def apply_commit(self, commit: sparsefs.Commit) -> None:
        if commit.needs_full_read or commit.previous_sequence != self.sequence or commit.size != len(self._contents):
            self.load_revision(commit.revision_path, commit.sequence)
            return
        with open(commit.revision_path, "rb") as file:
            self.sequence = None  # After an error the tensors are a mixture, and the next commit loads everything.
            for offset, length in commit.ranges:
                file.seek(offset)
                file.readinto(memoryview(self._contents)[offset : offset + length])
        self._parse_header(commit.sequence)

    def list_changed_tensors(self, ranges: Iterable[sparsefs.ByteRange]) -> list[str]:
        """A server would copy these to its GPU."""
        return [
            name
            for name, (begin, end) in self._tensor_ranges.items()
            if any(offset < end and begin < offset + length for offset, length in ranges)
        ]

    def _parse_header(self, sequence: int) -> None:
        (header_length,) = struct.unpack_from("<Q", self._contents)
        header = json.loads(self._contents[8 : 8 + header_length])
        header.pop("__metadata__", None)
        self._tensor_ranges = {
            name: [8 + header_length + offset for offset in entry["data_offsets"]] for name, entry in header.items()
        }
        self.tensors = {
            name: numpy.frombuffer(
                memoryview(self._contents)[begin:end], DTYPES.get(header[name]["dtype"], "u1")
            ).reshape(header[name]["shape"])
            for name, (begin, end) in self._tensor_ranges.items()
        }
        self.sequence = sequence


def follow_model(path: Path) -> Iterator[tuple[Model, list[str]]]:
    """Yields the model and the names of its changed tensors: at once, and after each commit."""
    model = Model()
    sequence = next(revision.sequence for revision in sparsefs.log(path) if revision.was_head)
    model.load_revision(path.parent / ".sparsefs" / "revisions" / path.name / str(sequence), sequence)
    yield model, list(model.tensors)
    with sparsefs.watch(path, since=sequence) as commits:
        for commit in commits:
            is_consecutive = commit.previous_sequence == model.sequence
            try:
                model.apply_commit(commit)
            except FileNotFoundError:
                continue  # The revision is no longer retained, so a later commit follows.
            yield model, model.list_changed_tensors(commit.ranges) if is_consecutive else list(model.tensors)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Keep the tensors of a safetensors checkpoint current in memory.")
    parser.add_argument("path", type=Path)
    for current_model, names in follow_model(parser.parse_args().path.resolve()):
        sums = {name: float(current_model.tensors[name].sum(dtype="f8")) for name in names}
        print(json.dumps({"sequence": current_model.sequence, "sums": sums}), flush=True)
