"""Runs one benchmark: python -m bench NAME --help"""

import argparse
import importlib
import signal
import sys

# A module is imported only when it is chosen, because one of them needs PyTorch. Each has main(argument_list).
MODULES = {
    "suite": "run_suite",
    "cycle": "time_cycle",
    "writes": "time_writes",
    "compression": "time_compression",
    "s3": "run_s3",
    "aging": "aging",
    "idle": "idle_cluster",
    "membership": "membership",
    "operations": "time_operations",
    "edits": "time_edits",
    "readers": "time_readers",
    "cold-reads": "time_cold_reads",
    "distribution": "time_distribution",
    "read-modify-write": "time_read_modify_write",
    "read-patterns": "time_read_patterns",
    "model-loading": "time_model_loading",
    "host": "time_host",
    "monitor": "monitor_machine",
    "merge-fleet": "merge_fleet",
}

parser = argparse.ArgumentParser(prog="python -m bench", description=__doc__)
parser.add_argument("name", choices=MODULES)
name = parser.parse_args(sys.argv[1:2]).name
signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that clusters are stopped and deleted.
try:
    sys.exit(importlib.import_module(f"bench.{MODULES[name]}").main(sys.argv[2:]))
except KeyboardInterrupt:
    sys.exit(130)
