#!/usr/bin/env bash
# Makes etcd available to this checkout: the one on PATH, or else one unpacked into .tools/etcd from
# conda-forge or from Debian's package. Nothing is installed system-wide, and no service is started.
set -uo pipefail
cd "$(dirname "$0")/.."
target=$PWD/.tools/etcd

works() { ETCD_UNSUPPORTED_ARCH=arm64 "$1" --version 2>/dev/null | grep -qE 'Version: 3\.([4-9]|[1-9][0-9])'; }

from_conda_forge() {
  for tool in micromamba mamba conda; do
    command -v "$tool" >/dev/null || continue
    "$tool" create -y -q -p "$target" --override-channels -c conda-forge 'etcd>=3.4' && return
  done
  return 1
}

# Keeps its own package lists, so that it needs no root and works where none were ever fetched.
from_debian() {
  command -v apt-get >/dev/null || return 1
  local own=(-o "Dir::State::Lists=$scratch/lists" -o "Dir::Cache=$scratch/cache" -o Debug::NoLocking=1)
  mkdir -p "$scratch/lists/partial" "$scratch/cache/archives/partial" "$target/bin"
  apt-get "${own[@]}" update
  (cd "$scratch" && apt-get "${own[@]}" download etcd-server) &&
    dpkg -x "$scratch"/etcd-server*.deb "$scratch/unpacked" &&
    cp "$scratch/unpacked/usr/bin/etcd" "$target/bin/etcd"
}

if works "${STOKER_ETCD:-etcd}" || works "$target/bin/etcd"; then exit 0; fi

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
mkdir -p .tools
for source in conda_forge debian; do
  echo "Fetching etcd from ${source/_/-} into .tools/etcd ..."
  rm -rf "$target"
  "from_$source" >>.tools/etcd.log 2>&1 && works "$target/bin/etcd" && exit 0
done
rm -rf "$target"
echo "etcd 3.4 or newer could not be had (see .tools/etcd.log). Install it and put it on PATH." >&2
exit 1
