"""The benchmark suite's comparisons with the daemons of bench/roofline."""

import json
import sys

import pytest

from harness.cluster import BINARY, REPOSITORY
from harness.processes import run_command


@pytest.mark.skipif(not BINARY.with_name("pipeline_fs").exists(), reason="needs make build-all")
def test_suite_reports_ratios_to_the_rooflines_and_the_processor_family(tmp_path):
    options = ["--rows", "pipeline", "serialized", "--scale=0.01", "--rounds=1"]
    options += [f"--{name}-directory={tmp_path}" for name in ("data", "tmpfs", "output")]
    run_command(
        sys.executable, "-m", "bench", "suite", f"--build-directory={BINARY.parents[1]}", *options, cwd=REPOSITORY
    )
    results = json.loads((tmp_path / "results.json").read_text())
    assert "(family " in results["machine"]
    assert [target["median"] > 0 for target in results["targets"]] == [True] * 4
