"""Paths, names and keys that are valid or too large, and far from the usual."""

import os
import subprocess

import pytest

from harness.cluster import BINARY


def create_nested_directories(directory, names):
    descriptor = os.open(directory, os.O_PATH)
    for name in names:
        os.mkdir(name, dir_fd=descriptor)
        parent, descriptor = descriptor, os.open(name, os.O_PATH, dir_fd=descriptor)
        os.close(parent)
    os.close(descriptor)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(meta=1, stores=1, mounts=1, maintenance=0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the walk of a tree ends at a path over PATH_MAX")
def test_long_path_does_not_stop_commands_on_its_ancestors(cluster):
    directory = cluster.mounts[0] / "shared"
    directory.mkdir()
    (directory / "model").write_bytes(b"weights")
    create_nested_directories(directory, ["d" * 255] * 17)
    cluster.run("snapshot", "create", directory, "best")
    (directory / "model").unlink()
    outputs = [cluster.run(command, directory, check=False).stdout for command in ("du", "drafts")]
    cluster.run("restore", directory, "best", check=False)
    assert all(outputs) and (directory / "model").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only tables replace control characters")
def test_error_message_has_no_control_character_of_a_file_name(cluster):
    result = cluster.run("log", cluster.mounts[0] / "absent\nforged line\x1b[2J", check=False)
    assert (result.returncode, "\x1b" in result.stderr, result.stderr.count("\n")) == (1, False, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the TOML parser recurses for each component of a key")
def test_key_with_very_many_dots_is_refused(tmp_path):
    (tmp_path / "config.toml").write_text("a." * 400_000 + "a = 1")
    command = [
        "prlimit",
        "--core=0",
        f"--stack={8 << 20}",
        BINARY,
        "check-config",
        "--config",
        tmp_path / "config.toml",
    ]
    assert subprocess.run(command, capture_output=True).returncode == 1
