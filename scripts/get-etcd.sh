#!/usr/bin/env bash
# Makes etcd available to this checkout: the one on PATH, or else one unpacked into .tools/etcd.
# Nothing is installed system-wide, and no service is started.
#
# The newest build is tried first: Debian 13's, this system's, then conda-forge's.
# With `older`, 3.4 goes into .tools/etcd-older, for the upgrade test.
set -uo pipefail
cd "$(dirname "$0")/.."
target=$PWD/.tools/etcd${1:+-$1}

works() { ETCD_UNSUPPORTED_ARCH=arm64 "$1" --version 2>/dev/null | grep -qE "Version: 3\.($minors)\."; }

from_conda_forge() {
  for tool in micromamba mamba conda; do
    command -v "$tool" >/dev/null || continue
    "$tool" create -y -q -p "$target" --override-channels -c conda-forge "$package" && return
  done
  return 1
}

# Keeps its own package lists, so that it needs no root and works where none were ever fetched.
from_apt() {
  command -v apt-get >/dev/null || return 1
  local own=(-o "Dir::State::Lists=$scratch/lists" -o "Dir::Cache=$scratch/cache" -o Debug::NoLocking=1 "$@")
  mkdir -p "$scratch/lists/partial" "$scratch/cache/archives/partial" "$target/bin"
  apt-get "${own[@]}" update
  (cd "$scratch" && apt-get "${own[@]}" download etcd-server) &&
    dpkg -x "$scratch"/etcd-server*.deb "$scratch/unpacked" &&
    cp "$scratch/unpacked/usr/bin/etcd" "$target/bin/etcd"
}

# 3.5 recovers quickly from a partition only if its supervisor can reach its sockets.
can_tend_sockets() {
  python3 -B - <<'END'
import socket, subprocess, sys, types
for package in ("stoker", "stoker.ledger"):  # What they import is not installed yet.
    sys.modules[package] = types.ModuleType(package)
    sys.modules[package].__path__ = ["src/" + package.replace(".", "/")]
from stoker.ledger.supervisor.sockets import Sockets
child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=socket.socket())
Sockets(child.pid).limit_new()
END
}

# From the Debian mirror that this machine already uses, checked against its Debian keys.
from_debian_13() {
  command -v apt-get >/dev/null && can_tend_sockets || return 1
  local mirror keys=/usr/share/keyrings/debian-archive-keyring.gpg
  mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep -m1 '/debian/$')
  [ -n "$mirror" ] || return 1
  echo "deb [signed-by=$keys] $mirror trixie main" >"$scratch/trixie.list"
  from_apt -o "Dir::Etc::SourceList=$scratch/trixie.list" -o Dir::Etc::SourceParts=-
}

if [ "${1:-}" = older ]; then
  minors=4 package='etcd=3.4' sources=(conda_forge apt)
else
  minors='[4-9]|[1-9][0-9]' package='etcd>=3.4' sources=(debian_13 apt conda_forge)
  works "${STOKER_ETCD:-etcd}" && exit 0
fi
works "$target/bin/etcd" && exit 0

scratches=$(mktemp -d)
trap 'rm -rf "$scratches"' EXIT
mkdir -p .tools
for source in "${sources[@]}"; do
  echo "Fetching etcd from ${source/_/-} into ${target#"$PWD"/} ..."
  scratch=$scratches/$source && mkdir "$scratch"
  rm -rf "$target"
  "from_$source" >>.tools/etcd.log 2>&1 && works "$target/bin/etcd" && exit 0
done
rm -rf "$target"
echo "etcd 3.4 or newer could not be had (see .tools/etcd.log). Install it and put it on PATH." >&2
exit 1
