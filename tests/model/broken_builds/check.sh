#!/bin/bash
# Applies each patch of this directory to a scratch clone, and requires the model test to report an expected rule.
# Usage, from the repository root: check.sh SCRATCH_DIRECTORY
set -euo pipefail

declare -A expected_rules=(
  [deferred-epoch-looks-clean]='durable|exact-read'
  [delayed-commit-overwrites]='last-commit-wins|conditional-commit'
  [killed-rewrite-abandoned]='durable|availability|revoked'
  [retry-misses-head]='durable|draft'
  [synced-base-unprotected]='commit-point|durable|abandoned'
  [unconditional-late-commit]='conditional-commit'
)
scratch=$(realpath -m "$1")

git clone --quiet . "$scratch/clone"
ln -s "$PWD/.env" "$scratch/clone/.env"
for name in "${!expected_rules[@]}"; do
  git -C "$scratch/clone" reset --quiet --hard
  git -C "$scratch/clone" apply "$PWD/tests/model/broken_builds/$name.patch"
  make -C "$scratch/clone" build-all TARGET=model_test >"$scratch/$name.build.log"
  "$scratch/clone/build/bin/model_test" >"$scratch/$name.log" || true
  echo "$name:"
  grep -E "^seed [0-9]+: VIOLATION (${expected_rules[$name]}):" "$scratch/$name.log" || { echo "not detected"; exit 1; }
done
