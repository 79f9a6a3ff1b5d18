"""Ordinary programs under `sparsefs edit`. Without it, some interrupted ones look like finished ones."""

import pytest

from support.edits import run_python_edit
from support.file_model import MIB
from support.jobs import sync_path

SIZE = 4 * MIB
# Each program sets every byte to 1, in 8 rows. `interrupt` follows row 3, and does nothing in a run that finishes.
PROLOGUE = f"""
import fcntl, multiprocessing, os, signal, sys, numpy
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
path, is_interrupted = sys.argv[1], sys.argv[2] == "True"
ROWS, ROW_SIZE = range(8), {SIZE // 8}
context = multiprocessing.get_context("fork")

def interrupt(row, signal_number=signal.SIGKILL):
    if is_interrupted and row == 3:
        os.kill(os.getpid(), signal_number)

def open_array():
    return numpy.memmap(path, "u1", "r+", shape=(8, ROW_SIZE))

def write_row(row):
    os.pwrite(descriptor, b"\\1" * ROW_SIZE, row * ROW_SIZE)
    interrupt(row)

def store_row(row):
    array[row] = 1
    interrupt(row)

def open_and_write_rows(rows):
    global descriptor
    descriptor = os.open(path, os.O_WRONLY)
    list(map(write_row, rows))
    os.fsync(descriptor)

def map_and_store_rows(rows=ROWS):
    global array
    array = open_array()
    list(map(store_row, rows))

def run_ranks(function):
    ranks = [context.Process(target=function, args=(ROWS[rank::2],)) for rank in range(2)]
    [rank.start() for rank in ranks]
    [rank.join() for rank in ranks]
    sys.exit(any(rank.exitcode for rank in ranks))

def run_pool(function, items):
    with context.Pool(4) as pool:
        pool.map(function, items)
        interrupt(3)
"""
PROGRAMS = {
    "pwrite": "open_and_write_rows(ROWS)",
    "pwrite_threads": "descriptor = os.open(path, os.O_WRONLY); list(ThreadPoolExecutor(4).map(write_row, ROWS))",
    "pwrite_ranks": "run_ranks(open_and_write_rows)",
    "inherited_descriptor": "descriptor = os.open(path, os.O_RDWR); run_ranks(lambda rows: list(map(write_row, rows)))",
    "synchronous_pwrite": "descriptor = os.open(path, os.O_WRONLY | os.O_DSYNC); list(map(write_row, ROWS))",
    "truncating_save": """
with open(path, "wb") as file:
    for row in ROWS:
        file.write(b"\\1" * ROW_SIZE)
        interrupt(row)""",
    "tofile": """
with open(path, "r+b") as file:
    for row in ROWS:
        numpy.ones(ROW_SIZE, "u1").tofile(file)
        interrupt(row)""",
    "sigterm_handler": """
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
with open(path, "r+b") as file:
    for row in ROWS:
        file.write(b"\\1" * ROW_SIZE)
        interrupt(row, signal_number=signal.SIGTERM)""",
    "memmap": "map_and_store_rows()",
    "memmap_of_cached_pages": "open(path, 'rb').read(); map_and_store_rows()",
    "new_memmap": "array = numpy.memmap(path, 'u1', 'w+', shape=(8, ROW_SIZE)); list(map(store_row, ROWS))",
    "memmap_under_lockf": "file = open(path, 'r+b'); fcntl.lockf(file, fcntl.LOCK_EX, 100); map_and_store_rows()",
    "mapping_without_descriptor": """
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
with open(path, "r+b") as file:
    address = libc.mmap(None, ctypes.c_size_t(8 * ROW_SIZE), 3, 1, file.fileno(), ctypes.c_long(0))
for row in ROWS:
    ctypes.memset(address + row * ROW_SIZE, 1, ROW_SIZE)
    interrupt(row)""",
    "memmap_ranks": "run_ranks(map_and_store_rows)",
    "inherited_memmap_ranks": "array = open_array(); array.sum(); run_ranks(lambda rows: list(map(store_row, rows)))",
    "process_executor": "array = open_array(); list(ProcessPoolExecutor(4, context).map(store_row, ROWS))",
    # The end of the block sends SIGTERM to the workers, whose stores are not flushed.
    "pool_with_own_memmaps": """
def fill_row(row):
    global array
    array = open_array()
    array[row] = 1
run_pool(fill_row, ROWS)""",
    "pool_with_inherited_memmap": """
array = open_array()
def fill_row(row):
    array[row] = 1
run_pool(fill_row, ROWS)""",
    "pool_with_unclosed_descriptors": """
def fill_row(row):
    os.pwrite(os.open(path, os.O_WRONLY), b"\\1" * ROW_SIZE, row * ROW_SIZE)
run_pool(fill_row, ROWS)""",
}


@pytest.mark.parametrize("program", PROGRAMS)
def test_interrupted_program_changes_nothing_and_finished_one_everything(testbed, program):
    base = testbed.publish_file(size=SIZE)
    sync_path(testbed.remote / "model")
    for is_interrupted in [True, False]:
        source = PROLOGUE + PROGRAMS[program]
        result = run_python_edit(testbed, testbed.local / "model", source, is_interrupted, check=False)
        assert (result.returncode != 0) == is_interrupted, result.stderr
    testbed.assert_history(base, b"\1" * SIZE)
