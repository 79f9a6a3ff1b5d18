"""Packs the files of the package, with this machine's glibc and shell, as an OCI image archive without a base image."""

import argparse
import gzip
import hashlib
import json
import re
import subprocess
import tarfile
import tempfile
from pathlib import Path

from build_package import ENVIRONMENT, PACKAGING, install_file, install_prefix, run_tool, write_tarball, write_text_file

MEDIA_TYPE_PREFIX = "application/vnd.oci.image."
SUPERVISOR_PROGRAMS = [Path("/bin/sh"), Path("/bin/sleep")]
# glibc before 2.34 loads these with dlopen to resolve host names.
RESOLVER_LIBRARY_NAMES = ["libnss_files.so.2", "libnss_dns.so.2", "libresolv.so.2"]
SYSTEM_FILES_NOTICE = "\nThe files in /bin, /lib and /lib64, and their licenses, are those of the build machine's OS.\n"


def list_system_libraries(program: Path, root: Path) -> set[Path]:
    """Returns the loader and the libraries of `program` that are outside `root`; none if it is linked statically."""
    output = subprocess.run(["ldd", program], capture_output=True, text=True).stdout
    paths = map(Path, re.findall(r"^\s*(?:\S+ => )?(/.*) \(0x", output, re.MULTILINE))
    return {path for path in paths if not path.resolve().is_relative_to(root)}


def install_root_filesystem(binary: Path, root: Path) -> None:
    install_prefix(binary, root / "usr")
    programs = [root / "usr/bin/sparsefs", *root.glob("usr/libexec/sparsefs/*"), *SUPERVISOR_PROGRAMS]
    libraries = {library for program in programs for library in list_system_libraries(program, root)}
    libc = next(library for library in libraries if library.name == "libc.so.6")
    libraries.update(filter(Path.exists, map(libc.with_name, RESOLVER_LIBRARY_NAMES)))
    for source in [*SUPERVISOR_PROGRAMS, *libraries]:
        install_file(source, root / source.relative_to("/"), 0o755)
    install_file(PACKAGING / "supervise-mount", root / "usr/bin/supervise-mount", 0o755)
    install_file(ENVIRONMENT / "ssl/cacert.pem", root / "etc/ssl/certs/ca-certificates.crt")
    write_text_file(root / "etc/passwd", "root:x:0:0:root:/:/bin/sh\n")
    write_text_file(root / "etc/group", "root:x:0:\n")
    write_text_file(root / "etc/nsswitch.conf", "hosts: files dns\n")
    with (root / "usr/share/doc/sparsefs/THIRD_PARTY").open("a") as notice:
        notice.write(SYSTEM_FILES_NOTICE)
    for name in ("run", "tmp"):
        (root / name).mkdir()


def write_blob(layout: Path, media_type: str, contents: bytes) -> dict[str, object]:
    """Returns the blob's OCI descriptor."""
    digest = hashlib.sha256(contents).hexdigest()
    (layout / "blobs/sha256").mkdir(parents=True, exist_ok=True)
    (layout / "blobs/sha256" / digest).write_bytes(contents)
    return {"mediaType": MEDIA_TYPE_PREFIX + media_type, "digest": f"sha256:{digest}", "size": len(contents)}


def write_image_layout(layout: Path, compressed_layer: bytes, version: str) -> None:
    layer_digest = hashlib.sha256(gzip.decompress(compressed_layer)).hexdigest()
    config = {
        "architecture": "amd64",
        "os": "linux",
        "config": {"Entrypoint": ["sparsefs"], "Env": ["PATH=/usr/bin:/bin"]},
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{layer_digest}"]},
    }
    manifest = {
        "schemaVersion": 2,
        "mediaType": MEDIA_TYPE_PREFIX + "manifest.v1+json",
        "config": write_blob(layout, "config.v1+json", json.dumps(config).encode()),
        "layers": [write_blob(layout, "layer.v1.tar+gzip", compressed_layer)],
    }
    descriptor = write_blob(layout, "manifest.v1+json", json.dumps(manifest).encode())
    descriptor["annotations"] = {"org.opencontainers.image.ref.name": version}
    write_text_file(layout / "index.json", json.dumps({"schemaVersion": 2, "manifests": [descriptor]}))
    write_text_file(layout / "oci-layout", json.dumps({"imageLayoutVersion": "1.0.0"}))


def build_image(binary: Path, output_directory: Path) -> Path:
    version = run_tool(binary, "--version").split()[-1]
    image = output_directory / f"sparsefs-{version}-oci.tar"
    with tempfile.TemporaryDirectory(dir=output_directory) as temporary_name:
        staging = Path(temporary_name).resolve()
        install_root_filesystem(binary, staging / "root")
        write_tarball(staging / "layer.tar.gz", staging / "root", ".")
        write_image_layout(staging / "layout", (staging / "layer.tar.gz").read_bytes(), version)
        with tarfile.open(image, "w") as archive:
            for path in sorted((staging / "layout").iterdir()):
                archive.add(path, path.name)
    return image


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True, metavar="DIRECTORY")
    arguments = parser.parse_args()
    print(build_image(arguments.binary.resolve(), arguments.output))


if __name__ == "__main__":
    main()
