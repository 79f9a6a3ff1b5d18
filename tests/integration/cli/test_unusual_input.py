"""Paths, names and keys that are valid or too large, and far from the usual."""

import json
import os
import subprocess

import pytest

from harness.cluster import BINARY
from harness.processes import run_command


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


def test_error_message_has_no_control_character_of_a_file_name(cluster):
    result = cluster.run("log", cluster.mounts[0] / "absent\nforged line\x1b[2J", check=False)
    assert (result.returncode, "\x1b" in result.stderr, result.stderr.count("\n")) == (1, False, 1)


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


@pytest.mark.parametrize("component", ["a", '"=,\\""', " '.' "])
@pytest.mark.parametrize("template", ["{} = 1", "[{}]", "a = {{ {} = 1 }}"])
def test_dots_are_counted_in_each_form_of_a_key(tmp_path, template, component):
    (tmp_path / "config.toml").write_text("# " + "." * 300 + "\n" + template.format(".".join([component] * 100_000)))
    result = run_command(BINARY, "check-config", "--config", tmp_path / "config.toml", check=False)
    assert (result.returncode, "config.toml:2: a dotted name has at most" in result.stderr) == (1, True)


def test_override_with_very_many_dots_is_refused():
    result = run_command(BINARY, "check-config", "--config=/dev/null", "--set", "a." * 60_000 + "a=1", check=False)
    assert (result.returncode, "at most 127 dots" in result.stderr) == (1, True)


def test_usage_error_has_no_control_character_of_an_argument():
    result = run_command(BINARY, "log", "first", "second\x1b[2J\u009b2J", check=False)
    assert (result.returncode, "second?[2J??2J" in result.stderr) == (2, True)


def test_file_beyond_path_max_is_counted_and_restored(cluster):
    directory = cluster.mounts[0] / "shared"
    names = ["d" * 255] * 9
    (directory / "first").joinpath(*names).mkdir(parents=True)
    (directory / "second").joinpath(*names).mkdir(parents=True)
    (directory / "second").joinpath(*names, "model").write_bytes(b"weights")
    (directory / "second").rename(directory.joinpath("first", *names, "second"))
    cluster.run("snapshot", "create", directory, "best")
    run_command("rm", "-r", directory / "first")
    cluster.run("restore", directory, "best")
    assert json.loads(cluster.run("du", directory, "--json").stdout)[0]["size"] == len(b"weights")
    directory.joinpath("first", *names, "second").rename(directory / "second")
    assert directory.joinpath("second", *names, "model").read_bytes() == b"weights"
