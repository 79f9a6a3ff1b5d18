#!/bin/bash
# Applies each patch of this directory to a scratch clone, and requires the checker to report the expected rule.
# Usage, from the repository root and as root: check.sh SCRATCH_DIRECTORY [PATCH_NAME...]
set -euo pipefail

declare -A expected_rules=(
  [no-barrier]=exact-revision [no-fsync]=durable [commit-twice]=exactly-once [base-swap]='exact-(read|revision)'
  [drop-across-cut]=exact-revision
)
declare -A fault_patterns=(
  [no-barrier]=kill_worker [no-fsync]=cut_power:store:all [commit-twice]=drop_commit_replies [base-swap]=kill_worker
  [drop-across-cut]=kill_worker
)
scratch=$(realpath -m "$1")
shift
names=("$@")
((${#names[@]})) || names=("${!expected_rules[@]}")

git clone --quiet . "$scratch/clone"
ln -s "$PWD/.env" "$scratch/clone/.env"
for name in "${names[@]}"; do
  git -C "$scratch/clone" reset --quiet --hard
  git -C "$scratch/clone" apply "$PWD/tests/checker/broken_builds/$name.patch"
  make -C "$scratch/clone" build >"$scratch/$name.build.log"
  PYTHONPATH=.:tests .env/bin/python -m checker run --program "$scratch/clone/build/bin/sparsefs" \
    --faults "${fault_patterns[$name]}" --duration 20 --output "$scratch/$name" >/dev/null || true
  echo "$name:"
  grep -E -A1 "^VIOLATION ${expected_rules[$name]}" "$scratch/$name/report.txt" || { echo "not detected"; exit 1; }
done
