#!/bin/bash
# Usage: unpack_etcd.sh SUITE DIRECTORY
# Unpacks the etcd of the Debian release SUITE as DIRECTORY/usr/bin/etcd. It installs nothing, and
# leaves the system's package lists as they are.
set -euo pipefail
suite=$1
output_directory=$(realpath --canonicalize-missing "$2")

apt_directory=$(mktemp --directory)
trap 'rm -rf "$apt_directory"' EXIT
cd "$apt_directory"
if ((EUID == 0)); then chown _apt .; fi # The user as which apt downloads.
mkdir --parents lists/partial "$output_directory"
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg]" \
  "$(apt-get indextargets --no-release-info --format "\$(REPO_URI)" | grep '/debian/$' | sed -n 1p)" \
  "$suite main" >sources.list
options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=-
  -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD")
apt-get "${options[@]}" update
apt-get "${options[@]}" download "etcd-server/$suite"
dpkg-deb --extract etcd-server_*.deb "$output_directory"
