"""A directory watch that resumes behind several saves by rename."""

import pytest

import sparsefs
from support.backups import restore_metadata
from support.file_model import TIMEOUT_SECONDS

is_open = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/watch-skips-replaced-files-after-recovery.md"
)


def save_by_rename(path, contents):
    path.with_suffix(".tmp").write_bytes(contents)
    path.with_suffix(".tmp").rename(path)
    return sparsefs.log(path)[0].sequence


@pytest.mark.parametrize("has_recovery", [False, pytest.param(True, marks=is_open)])
def test_resumed_directory_watch_reports_each_retained_save(start_cluster, has_recovery):
    cluster = start_cluster(stores=1, meta=1, mounts=1, maintenance=0)
    directory = cluster.mounts[0] / "run"
    directory.mkdir()
    with sparsefs.watch(directory, timeout=TIMEOUT_SECONDS) as watch:
        first_sequence = save_by_rename(directory / "model", b"first")
        while (commit := next(watch)).path.name != "model":
            pass
    expected = [save_by_rename(directory / "model", b"step %d" % step) for step in range(3)]
    if has_recovery:
        restore_metadata(cluster, "--from-store", "--overwrite")
    sequences = []
    with sparsefs.watch(directory, commit.cursor, timeout=TIMEOUT_SECONDS) as watch:
        while expected[-1] not in sequences:
            sequences.append(next(watch).sequence)
    # A repetition of the first save after a recovery is another known issue.
    assert [sequence for sequence in sequences if sequence != first_sequence] == expected
