"""Installs sparsefs, etcd and their libraries under a prefix, or packs that prefix as a tarball and a .deb."""

import argparse
import json
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

PACKAGING = Path(__file__).resolve().parent
REPOSITORY = PACKAGING.parent
ENVIRONMENT = Path(sys.prefix).resolve()
TOOL_PREFIX = ENVIRONMENT / "bin/x86_64-conda-linux-gnu-"
SYSROOT_GLIBC_MINOR_VERSION = 28

DEBIAN_CONTROL = """\
Package: sparsefs
Version: {version}
Architecture: amd64
Maintainer: The sparsefs project
Section: utils
Priority: optional
Depends: libc6 (>= 2.{glibc_minor_version})
Recommends: fuse3, ca-certificates
Installed-Size: {size_kib}
Description: shared filesystem for editing very large files in place
 A FUSE filesystem that commits scattered writes to model checkpoints as atomic
 revisions, and uploads only the bytes that changed.
"""


def run_tool(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def install_file(source: Path, destination: Path, mode: int = 0o644) -> None:
    destination.parent.mkdir(parents=True, exist_ok=True)
    # A running process keeps the old inode.
    destination.unlink(missing_ok=True)
    shutil.copyfile(source, destination)
    destination.chmod(mode)


def write_text_file(destination: Path, text: str) -> None:
    destination.parent.mkdir(parents=True, exist_ok=True)
    destination.write_text(text)


def list_bundled_libraries(binary: Path) -> dict[str, Path]:
    """Maps each soname that the environment provides, which is all but glibc, to its file."""
    matches = re.findall(r"^\s*(\S+) => (/.*) \(0x", run_tool("ldd", binary), re.MULTILINE)
    return {name: Path(path).resolve() for name, path in matches if Path(path).resolve().is_relative_to(ENVIRONMENT)}


def replace_embedded_prefix(library: Path) -> None:
    """Points the C strings that name the build environment, such as OpenSSL's config directory, at /usr.

    On another machine, an ordinary user may be able to create the original path.
    """
    prefix = bytes(ENVIRONMENT)

    def replace(match: re.Match[bytes]) -> bytes:
        return match[0].replace(prefix, b"/usr").ljust(len(match[0]), b"\0")

    library.write_bytes(re.sub(re.escape(prefix) + rb"[^\0]*", replace, library.read_bytes()))


def format_third_party_notice(files: list[Path]) -> str:
    names = {str(path.relative_to(ENVIRONMENT)) for path in files}
    packages = [json.loads(path.read_text()) for path in sorted(ENVIRONMENT.glob("conda-meta/*.json"))]
    lines = [
        f"{package['name']} {package['version']}: {package.get('license')}\n"
        for package in packages
        if names.intersection(package["files"])
    ]
    return "This package contains builds of the following software, under these licenses.\n\n" + "".join(lines)


def install_prefix(binary: Path, prefix: Path) -> None:
    program = prefix / "bin/sparsefs"
    install_file(binary, program, 0o755)
    run_tool(f"{TOOL_PREFIX}strip", "--strip-debug", program)
    run_tool(ENVIRONMENT / "bin/patchelf", "--force-rpath", "--set-rpath", "$ORIGIN/../lib/sparsefs", program)
    # The libraries find one another through their own $ORIGIN run path.
    libraries = list_bundled_libraries(binary)
    for name, source in libraries.items():
        install_file(source, prefix / "lib/sparsefs" / name)
        if name.startswith("libstdc++"):  # The only one with much debug information: 20 MiB.
            run_tool(f"{TOOL_PREFIX}strip", "--strip-debug", prefix / "lib/sparsefs" / name)
        replace_embedded_prefix(prefix / "lib/sparsefs" / name)
    etcd, etcdutl = (binary.parent.parent / "libexec/sparsefs" / name for name in ("etcd", "etcdutl"))
    for source in (etcd, etcdutl):
        install_file(source, prefix / "libexec/sparsefs" / source.name, 0o755)
    install_file(PACKAGING / "mount.sparsefs", prefix / "sbin/mount.sparsefs", 0o755)
    for directory, sources in {
        "lib/systemd/system": PACKAGING.glob("systemd/*"),
        "share/sparsefs": [*PACKAGING.glob("monitoring/*"), PACKAGING / "deployment.toml"],
        "share/doc/sparsefs": [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("LICENSE*")],
        "share/doc/sparsefs/docs": REPOSITORY.glob("docs/*.*"),
    }.items():
        for source in sources:
            install_file(source, prefix / directory / source.name)
    notice = format_third_party_notice([*libraries.values()])
    etcd_version = run_tool(etcd, "--version").split()[2]
    write_text_file(prefix / "share/doc/sparsefs/THIRD_PARTY", f"{notice}etcd-server {etcd_version}: Apache-2.0\n")
    write_text_file(prefix / "share/man/man1/sparsefs.1", run_tool(binary, "manual"))
    write_text_file(prefix / "share/bash-completion/completions/sparsefs", run_tool(binary, "completion"))


def write_tarball(path: Path, directory: Path, archive_name: str) -> None:
    def set_root_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
        mode = 0o755 if member.mode & 0o100 else 0o644
        return member.replace(uid=0, gid=0, uname="root", gname="root", mode=mode, mtime=int(member.mtime), deep=False)

    with tarfile.open(path, "w:gz", compresslevel=3, format=tarfile.GNU_FORMAT) as archive:
        archive.add(directory, archive_name, filter=set_root_owner)


def find_glibc_minor_version(etcd: Path) -> int:
    """Returns the oldest glibc 2.x that runs both sparsefs and `etcd`."""
    symbol_versions = run_tool(f"{TOOL_PREFIX}readelf", "--version-info", etcd)
    return max([SYSROOT_GLIBC_MINOR_VERSION, *map(int, re.findall(r"GLIBC_2\.(\d+)", symbol_versions))])


def build_archives(binary: Path, output_directory: Path) -> list[Path]:
    version = run_tool(binary, "--version").split()[-1]
    tarball = output_directory / f"sparsefs-{version}-linux-x86_64.tar.gz"
    debian_package = output_directory / f"sparsefs_{version}_amd64.deb"
    with tempfile.TemporaryDirectory(dir=output_directory) as temporary_name:
        staging = Path(temporary_name)
        prefix = staging / "data/usr"
        install_prefix(binary, prefix)
        write_tarball(tarball, prefix, f"sparsefs-{version}")

        size_kib = sum(path.stat().st_size for path in prefix.rglob("*")) // 1024
        glibc_minor_version = find_glibc_minor_version(prefix / "libexec/sparsefs/etcd")
        control = DEBIAN_CONTROL.format(version=version, size_kib=size_kib, glibc_minor_version=glibc_minor_version)
        write_text_file(staging / "control/control", control)
        write_text_file(staging / "debian-binary", "2.0\n")
        members = [staging / "debian-binary", staging / "control.tar.gz", staging / "data.tar.gz"]
        write_tarball(members[1], staging / "control", ".")
        write_tarball(members[2], staging / "data", ".")
        debian_package.unlink(missing_ok=True)
        run_tool(f"{TOOL_PREFIX}ar", "rcD", debian_package, *members)
    return [tarball, debian_package]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True)
    target = parser.add_mutually_exclusive_group(required=True)
    target.add_argument("--install", type=Path, metavar="PREFIX")
    target.add_argument("--archives", type=Path, metavar="DIRECTORY")
    arguments = parser.parse_args()
    if arguments.install:
        install_prefix(arguments.binary.resolve(), arguments.install)
        print(arguments.install / "bin/sparsefs")
    else:
        print(*build_archives(arguments.binary.resolve(), arguments.archives), sep="\n")


if __name__ == "__main__":
    main()
