"""Runs a command as root on another Linux kernel, in a QEMU guest that has no network.

The guest sees this machine's files read-only, and has an empty ext4 disk as $TMPDIR. It needs Debian's packages
qemu-system-x86, busybox-static and cpio, and no privileges.
"""

import argparse
import fcntl
import lzma
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

# In dependency order. A module that a kernel lacks or has built in is skipped.
MODULE_NAMES = """virtio virtio_ring virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci virtio_blk netfs fscache
    9pnet 9pnet_virtio 9p fuse loop overlay crc16 crc32c_generic mbcache jbd2 ext4""".split()
STATUS_PREFIX = "guest exit status: "
DISK_SIZE = 32 << 30
KERNEL_PARAMETERS = (
    "console=ttyS0 loglevel=1 oops=panic panic=-1 mitigations=off norandmaps init_on_alloc=0 "
    # Otherwise the first memory cgroup patches the running slab allocator, which can panic an emulated guest.
    "cgroup.memory=nokmem,nosocket"
)
INIT_SCRIPT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
for module in /modules/* /modules/*; do insmod $module 2>/dev/null; done
mount -t 9p -o trans=virtio,ro,cache=loose,msize=512000 host /host
mount -t proc proc /host/proc
mount -t sysfs sysfs /host/sys
mount -t devtmpfs devtmpfs /host/dev
mkdir /host/dev/shm
mount -t tmpfs tmpfs /host/dev/shm
ln -s /proc/self/fd /host/dev/fd
chmod 666 /host/dev/fuse
mount -t ext4 /host/dev/vda /host/var/tmp
chmod 1777 /host/var/tmp
echo 1 >/host/proc/sys/kernel/yama/ptrace_scope  # The default of Ubuntu.
ip link set lo up
echo "Linux $(uname -r)"
chroot /host /bin/bash -c "$(cat /command)" 2>&1 </dev/null | cat
poweroff -f
"""


def download_kernel(metapackage: str, cache_directory: Path) -> Path:
    """Returns a directory with the unpacked kernel that `metapackage` currently depends on."""
    dependencies = subprocess.check_output(["apt-cache", "depends", metapackage], text=True)
    match = re.search(r"Depends: (linux-image-\S+)", dependencies)
    if not match:
        sys.exit(f"{metapackage} depends on no linux-image package; run apt-get update on Debian 12")
    kernel_directory = cache_directory / match[1]
    cache_directory.mkdir(parents=True, exist_ok=True)
    with (cache_directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if kernel_directory.exists():
            return kernel_directory
        with tempfile.TemporaryDirectory(dir=cache_directory) as directory:
            subprocess.run(["apt-get", "download", "--quiet", match[1]], cwd=directory, check=True)
            subprocess.run(["dpkg-deb", "--extract", *Path(directory).glob("*.deb"), "root"], cwd=directory, check=True)
            Path(directory, "root").rename(kernel_directory)
    return kernel_directory


def format_guest_command(command: list[str]) -> str:
    variables = {name: value for name, value in os.environ.items() if name == "PATH" or name.startswith("SPARSEFS_")}
    variables |= {"TMPDIR": "/var/tmp", "PYTHONDONTWRITEBYTECODE": "1", "SPARSEFS_TEST_GUEST": "1"}
    arguments = ["/usr/bin/env", *(f"{name}={value}" for name, value in variables.items()), *command]
    return f"cd {shlex.quote(os.getcwd())} && {shlex.join(arguments)}; printf '\\n{STATUS_PREFIX}%s\\n' $?"


def create_initramfs(kernel_directory: Path, command: list[str], work_directory: Path) -> Path:
    root = work_directory / "root"
    for name in ("bin", "modules", "host"):
        (root / name).mkdir(parents=True)
    shutil.copy("/bin/busybox", root / "bin")
    module_paths = {path.name.partition(".")[0]: path for path in kernel_directory.rglob("*.ko*")}
    for index, name in enumerate(MODULE_NAMES):
        if path := module_paths.get(name):
            contents = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
            (root / f"modules/{index:02}-{name}.ko").write_bytes(contents)
    (root / "command").write_text(format_guest_command(command))
    (root / "init").write_text(INIT_SCRIPT)
    (root / "init").chmod(0o755)
    names = "\n".join(str(path.relative_to(root)) for path in sorted(root.rglob("*")))
    archive = subprocess.check_output(["cpio", "--create", "--format=newc", "--quiet"], input=names.encode(), cwd=root)
    (work_directory / "initramfs").write_bytes(archive)
    return work_directory / "initramfs"


def create_disk(work_directory: Path) -> Path:
    path = work_directory / "disk"
    with path.open("wb") as file:
        file.truncate(DISK_SIZE)
    subprocess.run(["mkfs.ext4", "-q", "-T", "largefile", "-N", "200000", "-J", "size=32", path], check=True)
    return path


def run_guest(kernel_directory: Path, arguments: argparse.Namespace, work_directory: Path) -> int:
    """Prints the guest's console, and returns the command's exit status, or 1 if the guest stopped before it."""
    options = {
        "-accel": "tcg,thread=multi",
        "-cpu": "Westmere",  # Has AES instructions, but no AVX, which is emulated slowly.
        "-smp": str(arguments.cpus),
        "-m": "3G",
        "-nic": "none",
        "-kernel": str(next(kernel_directory.glob("boot/vmlinuz-*"))),
        "-initrd": str(create_initramfs(kernel_directory, arguments.command, work_directory)),
        "-append": " ".join([KERNEL_PARAMETERS, *arguments.kernel_parameter]),
        "-drive": f"file={create_disk(work_directory)},format=raw,if=virtio,cache=unsafe",
        "-virtfs": "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap",
        "-display": "none",
        "-serial": "stdio",
    }
    command = ["qemu-system-x86_64", "-no-reboot", *(word for option in options.items() for word in option)]
    exit_status = 1
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, errors="replace") as guest:
        for line in guest.stdout or []:
            print(line, end="", flush=True)
            if line.startswith(STATUS_PREFIX):
                exit_status = int(line.removeprefix(STATUS_PREFIX))
    return exit_status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kernel", required=True, help="a Debian metapackage, such as linux-image-6.12-amd64")
    parser.add_argument("--cache-directory", type=Path, default=Path("build/kernels"), help="for downloaded kernels")
    parser.add_argument("--cpus", type=int, default=2, help="the guest's CPU count")
    parser.add_argument("--kernel-parameter", action="append", default=[], help="such as preempt=full")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    kernel_directory = download_kernel(arguments.kernel, arguments.cache_directory.absolute())
    with tempfile.TemporaryDirectory(prefix="sparsefs-guest-") as directory:
        return run_guest(kernel_directory, arguments, Path(directory))


if __name__ == "__main__":
    sys.exit(main())
