"""The tarball and the .deb work outside the checkout, without the build environment."""

import contextlib
import errno
import os
import re
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest

from harness.cluster import BINARY, REPOSITORY, run_sparsefs, verify_delta_cycle, wait_until
from harness.processes import list_child_pids

SYSTEM_ENVIRONMENT = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"}


def run_package_script(*arguments):
    subprocess.run(
        [sys.executable, REPOSITORY / "packaging/build_package.py", "--binary", BINARY, *arguments], check=True
    )


def assert_runs_without_build_environment(start_cluster, prefix):
    cluster = start_cluster(binary=prefix / "bin/sparsefs", meta=1)
    verify_delta_cycle(*cluster.mounts)
    for library in (prefix / "lib/sparsefs").iterdir():
        assert library.read_bytes().count(bytes(Path(sys.prefix).resolve())) == 0, library
    for node in cluster.list_nodes():
        for pid in [node["pid"], *list_child_pids(node["pid"])]:
            mapped_files = Path(f"/proc/{pid}/maps").read_text()
            assert str(prefix) in mapped_files
            assert f"{Path(sys.prefix).resolve()}/" not in mapped_files and f"{REPOSITORY}/" not in mapped_files


def test_tarball_and_debian_package_run_the_main_job(start_cluster, tmp_path):
    run_package_script("--archives", tmp_path)
    with tarfile.open(next(tmp_path.glob("*.tar.gz"))) as archive:
        archive.extractall(tmp_path / "other location", filter="data")
    assert_runs_without_build_environment(start_cluster, next((tmp_path / "other location").iterdir()))
    package = next(tmp_path.glob("*.deb"))
    assert subprocess.check_output(["dpkg-deb", "--field", package, "Package"], text=True) == "sparsefs\n"
    subprocess.run(["dpkg-deb", "--extract", package, tmp_path / "root"], check=True)
    assert_runs_without_build_environment(start_cluster, tmp_path / "root/usr")


def test_installed_mount_helper_mounts_once_with_fstab_options(shared_cluster, shared_directories, tmp_path):
    run_package_script("--install", tmp_path / "prefix")
    (shared_directories[0] / "file").write_bytes(b"data")
    mountpoint = tmp_path / "mount point"
    mountpoint.mkdir()
    options = f"ro,_netdev,x-systemd.automount,cache.size=64MiB,log={tmp_path}/log,subdirectory="
    command = [tmp_path / "prefix/sbin/mount.sparsefs", shared_cluster.config_path, mountpoint, "-n", "-o"]
    failure = subprocess.run([*command, options + "absent"], env=SYSTEM_ENVIRONMENT, capture_output=True, text=True)
    assert failure.returncode == 1 and "absent" in failure.stderr

    def list_daemon_pids():
        pids = []
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                if path.read_bytes().startswith(bytes(tmp_path / "prefix/bin/sparsefs") + b"\0mount\0"):
                    pids.append(int(path.parent.name))
        return pids

    try:
        for _ in range(2):
            subprocess.run([*command, options + shared_directories[0].name], env=SYSTEM_ENVIRONMENT, check=True)
        assert len(list_daemon_pids()) == 1
        assert (mountpoint / "file").read_bytes() == b"data"
        with pytest.raises(OSError, match=os.strerror(errno.EROFS)):
            (mountpoint / "new").touch()
    finally:
        for pid in list_daemon_pids():
            os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not os.path.ismount(mountpoint), "the unmount")


@pytest.mark.parametrize(
    ("words", "expected"),
    [("clu", "cluster"), ("cluster res", "restart"), ("cluster up --dir D --sto", "--stores"), ("log fil", "")],
)
def test_completion_offers_subcommands_and_options(words, expected):
    script = run_sparsefs("completion").stdout
    script += f"COMP_WORDS=(sparsefs {words}); COMP_CWORD={len(words.split())}; _sparsefs; echo ${{COMPREPLY[*]}}"
    assert subprocess.check_output(["bash", "-c", script], text=True).strip() == expected


def test_man_page_describes_the_command_of_each_systemd_unit():
    page = run_sparsefs("manual").stdout
    units = list((REPOSITORY / "packaging/systemd").iterdir())
    assert len(units) == 4
    for unit in units:
        options = " --immutable-mountpoint" if "mount" in unit.name else ""
        pattern = rf"^ExecStart=sparsefs (\w+) --config /etc/sparsefs/\1-%i.toml{options}$"
        role = re.search(pattern, unit.read_text(), re.M)[1]
        assert f".SS sparsefs \\&{role}\n" in page


# Runs in a private mount namespace, where /dev/fuse has the mode that distributions give it and containers do not.
UNPRIVILEGED_SCRIPT = """
set -e
mount -t tmpfs -o mode=1777 tmpfs "$1/home"
mknod -m 666 "$1/home/fuse" c 10 229
mount --bind "$1/home/fuse" /dev/fuse
exec setpriv --reuid 65534 --regid 65534 --clear-groups sh -ec '
  sparsefs="$0/prefix/bin/sparsefs"; cluster="$0/home/cluster"
  trap "$sparsefs cluster down --dir $cluster" EXIT
  $sparsefs cluster up --dir $cluster --meta 1
  { echo a; $sparsefs cluster restart --dir $cluster mount-0 >&2; echo b; } | cat > $cluster/mnt/0/log
  test "$(xargs < $cluster/mnt/1/log)" = "a b"
  grep "took over" $cluster/logs/mount-0.log
  $sparsefs bench $cluster/mnt/0 $cluster/mnt/1 --size 32MiB --deltas 8 --cycles 1
  $sparsefs stats $cluster/mnt/0 --json
  $sparsefs cluster down --dir $cluster
  ! grep $cluster /proc/self/mounts
' "$1"
"""


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("fusermount3"), reason="needs root and fusermount3")
def test_ordinary_user_mounts_through_fusermount():
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        os.mkdir(f"{directory}/home")
        run_package_script("--install", f"{directory}/prefix")
        command = ["unshare", "--mount", "sh", "-c", UNPRIVILEGED_SCRIPT, "sh", directory]
        result = subprocess.run(command, env=SYSTEM_ENVIRONMENT, cwd=directory, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    assert '"commits"' in result.stdout
