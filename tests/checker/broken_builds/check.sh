#!/bin/bash
# Applies each patch of this directory to a scratch clone, and requires the checker to report the expected rule.
# Usage, from the repository root and as root: check.sh SCRATCH_DIRECTORY [PATCH_NAME...]
set -euo pipefail

# For each patch: the rule that must reject it, the faults, the workload, and optionally the seconds of faults.
declare -A checks=(
  [base-swap]='exact-(read|revision) kill_worker sessions'
  [cached-names]='rotation kill_worker rotation'
  [commit-at-death]='commit-point kill_worker sessions'
  [commit-at-fork]='commit-point kill_worker sessions'
  [commit-twice]='exactly-once drop_commit_replies sessions'
  [drop-across-cut]='exact-revision kill_worker sessions'
  [no-barrier]='exact-revision kill_worker sessions'
  [no-fsync]='durable cut_power:store:all sessions'
  [stale-uncached-pages]='mapped-stores kill_worker mappings 60'
  [two-copies]='redundancy erase_disks_after_outage sessions'
  [unfenced-lock]='locks pause_lock_holder locks'
  [unordered-commit]='last-commit-wins hold_commit_request sessions 200' # About one fault in four shows it.
  [write-clears-discard-error]='errors kill_worker edits'
)
scratch=$(realpath -m "$1")
shift
names=("$@")
((${#names[@]})) || names=("${!checks[@]}")

git clone --quiet . "$scratch/clone"
ln -s "$PWD/.env" "$scratch/clone/.env"
exit_status=0
for name in "${names[@]}"; do
  read -r rule faults workload seconds <<<"${checks[$name]}"
  git -C "$scratch/clone" reset --quiet --hard
  git -C "$scratch/clone" apply "$PWD/tests/checker/broken_builds/$name.patch"
  make -C "$scratch/clone" build >"$scratch/$name.build.log"
  PYTHONPATH=.:tests .env/bin/python -m checker run --program "$scratch/clone/build/bin/sparsefs" \
    --faults "$faults" --workloads "$workload" --duration "${seconds:-20}" --output "$scratch/$name" >/dev/null || true
  echo "$name:"
  grep -E -A1 "^VIOLATION $rule" "$scratch/$name/report.txt" || { echo "not detected"; exit_status=1; }
done
exit "$exit_status"
