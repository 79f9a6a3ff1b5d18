#!/usr/bin/env bash
# Usage: fetch_debian_package.sh PACKAGE OUTPUT_DIRECTORY VERSION_PATTERN SUITE...
# Unpacks the newest matching version in the suites, from the Debian mirror that apt is set up to use.
set -euo pipefail
package=$1
output_directory=$2
version_pattern=$3
shift 3
apt_directory=$(mktemp -d)
trap 'rm -rf "$apt_directory"' EXIT
cd "$apt_directory"
mkdir -p lists/partial
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep -m 1 '/debian/$' || true)
[ -n "$mirror" ] || { echo "apt has no Debian mirror from which to fetch $package" >&2; exit 1; }
for suite in "$@"; do
  echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main"
done > sources.list
printf 'Package: %s\nPin: version %s\nPin-Priority: %s\n\n' "$package" "$version_pattern" 990 "$package" '*' -1 > preferences
options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=- -o "Dir::State::Lists=$PWD/lists"
  -o "Dir::Etc::Preferences=$PWD/preferences" -o Dir::State::Status=/dev/null
  -o "Dir::Cache=$PWD" -o "APT::Sandbox::User=$(id -un)")
apt-get "${options[@]}" update
apt-get "${options[@]}" download "$package"
dpkg-deb --extract "$package"_*.deb "$output_directory"
