#!/usr/bin/env bash
# Unpacks one package of Debian 13 into a directory, from the Debian mirror that apt is set up to use.
set -euo pipefail
package=$1
output_directory=$2
apt_directory=$(mktemp -d)
trap 'rm -rf "$apt_directory"' EXIT
cd "$apt_directory"
mkdir -p lists/partial
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep -m 1 '/debian/$' || true)
[ -n "$mirror" ] || { echo "apt has no Debian mirror from which to fetch $package" >&2; exit 1; }
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror trixie main" > sources.list
options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=- -o "Dir::State::Lists=$PWD/lists"
  -o "Dir::Cache=$PWD" -o "APT::Sandbox::User=$(id -un)")
apt-get "${options[@]}" update
apt-get "${options[@]}" download "$package/trixie"
dpkg-deb --extract "$package"_*.deb "$output_directory"
