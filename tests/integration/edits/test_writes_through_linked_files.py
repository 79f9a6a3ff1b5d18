"""With `commit=fsync`, an edit needs no `fsync` of a file that has a second link."""

import pytest

from support.jobs import sync_path

is_open = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/linked-file-needs-fsync-in-edit.md"
)


@pytest.mark.parametrize("copy_option", ["-a", pytest.param("-al", marks=is_open)])
def test_edit_publishes_an_unsynced_write_to_a_copied_or_linked_file(testbed, copy_option):
    testbed.cluster.run("policy", "set", testbed.local.directory, "commit=fsync")
    (testbed.local / "model").write_bytes(b"old ")
    sync_path(testbed.local / "model")
    script = f'mkdir "$2" && cp {copy_option} "$1" "$2" && printf new >> "$2/model"'
    command = "sh", "-c", script, "sh", testbed.local / "model", "{}"
    result = testbed.cluster.run("edit", testbed.local / "next", "--", *command, check=False)
    assert result.returncode == 0, result.stderr
    assert (testbed.remote / "next/model").read_bytes() == b"old new"
