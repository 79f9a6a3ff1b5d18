"""Scales one tensor of a safetensors checkpoint in place.

On a sparsefs mount this downloads and uploads only that tensor, and the fsync publishes one atomic revision.

    .env/bin/python -c 'from safetensors.numpy import *; save_file({n: np.ones(2**22) for n in "ab"}, "FILE")'
    .env/bin/python examples/patch_tensor.py FILE b 0.5
    build/bin/sparsefs diff FILE
"""

import argparse
import json
import os
import struct

import numpy

DTYPES = {"BF16": "<u2", "F16": "<f2", "F32": "<f4", "F64": "<f8"}


def scale_values(data: bytes, dtype: str, factor: float) -> bytes:
    values = numpy.frombuffer(data, DTYPES[dtype])
    if dtype != "BF16":
        return bytes((values * factor).astype(values.dtype))
    # NumPy has no bfloat16, which is the upper half of a float32. This rounds to the nearest value, and ties to even.
    bits = ((values.astype("<u4") << 16).view("<f4") * factor).view("<u4")
    return bytes(((bits + 0x7FFF + (bits >> 16 & 1)) >> 16).astype(values.dtype))


def scale_tensor(path: str, name: str, factor: float) -> int:
    """Returns the number of bytes rewritten."""
    with open(path, "r+b") as file:
        (header_length,) = struct.unpack("<Q", file.read(8))
        entry = json.loads(file.read(header_length)).get(name)
        if entry is None or entry.get("dtype") not in DTYPES:
            raise SystemExit(f"{path} has no tensor {name!r} of type {', '.join(DTYPES)}")
        begin, end = (8 + header_length + offset for offset in entry["data_offsets"])
        file.seek(begin)
        data = scale_values(file.read(end - begin), entry["dtype"], factor)
        file.seek(begin)
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
        return len(data)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Scale one tensor of a safetensors checkpoint in place.")
    parser.add_argument("path")
    parser.add_argument("name")
    parser.add_argument("factor", type=float)
    arguments = parser.parse_args()
    print(f"rewrote {scale_tensor(arguments.path, arguments.name, arguments.factor)} bytes")
