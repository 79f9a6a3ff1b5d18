"""Certificates from an organization's intermediate CA, with or without its root."""

import shutil

import pytest

from harness.cluster import verify_delta_cycle
from harness.processes import run_command


def create_authority(directory, name, *issuer_arguments):
    run_command(
        *("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"),
        *("-subj", f"/CN={name}", "-addext", "basicConstraints=critical,CA:TRUE", *issuer_arguments),
        *("-keyout", directory / f"{name}.key", "-out", directory / f"{name}.pem"),
    )


@pytest.mark.parametrize("anchor", ["intermediate", "root"])
def test_cluster_runs_on_certificates_of_an_intermediate_ca(start_cluster, tmp_path, anchor):
    create_authority(tmp_path, "root")
    create_authority(tmp_path, "ca", "-CA", tmp_path / "root.pem", "-CAkey", tmp_path / "root.key")
    cluster = start_cluster(stores=1)
    hosts = {"127.0.0.1", *(node["address"].rpartition(":")[0] for node in cluster.list_nodes("meta"))}
    cluster.down()
    cluster.run("certificate", "issue", "--ca", tmp_path, "--output", tmp_path / "tls", *hosts)
    files = cluster.get_tls_files()
    shutil.copy(tmp_path / "tls/node.key", files["key_file"])
    shutil.copy(tmp_path / ("ca.pem" if anchor == "intermediate" else "root.pem"), files["ca_file"])
    chain = (tmp_path / "ca.pem").read_text() if anchor == "root" else ""
    files["certificate_file"].write_text((tmp_path / "tls/node.pem").read_text() + chain)
    cluster.up()
    verify_delta_cycle(*cluster.mounts)
