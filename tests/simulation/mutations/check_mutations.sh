#!/bin/bash
# Checks that the simulator detects deliberate bugs: applies each patch to a scratch copy of the tree, builds
# hexad_simulate, and requires a seed to fail with the message that the patch's "Expected:" line matches. A bug
# that random seeds seldom reach names scripted tests in a "Test:" line, and one of those must fail instead.
#
# Usage: [JOBS=n] [SEEDS=n] check_mutations.sh [PATCH...]
set -euo pipefail

mutation_directory=$(dirname "$(realpath "$0")")
repository=$(git -C "$mutation_directory" rev-parse --show-toplevel)
job_count=${JOBS:-$(nproc)}
seed_count=${SEEDS:-20000}
readonly kSeedsPerBatch=200
(($# > 0)) || set -- "$mutation_directory"/*.patch

scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT
git -C "$repository" ls-files -z | tar -C "$repository" --null -T - -c | tar -C "$scratch_directory" -x
# Lets ccache reuse the objects of other checkouts.
export CCACHE_BASEDIR=$scratch_directory CCACHE_NOHASHDIR=1
cmake -S "$scratch_directory" --preset release -DHEXAD_BUILD_TESTS=ON >/dev/null

# Prints the first failure that matches the pattern $1.
find_failure() {
  local first_seed output
  for ((first_seed = 1; first_seed <= seed_count; first_seed += kSeedsPerBatch)); do
    output=$("$scratch_directory/build/release/hexad_simulate" --seed "$first_seed" --seeds "$kSeedsPerBatch" \
      --jobs "$job_count" --max-failures "$kSeedsPerBatch" || true)
    if grep -E -m 1 "^seed [0-9]+ failed: .*($1)" <<<"$output"; then
      return 0
    fi
  done
  return 1
}

# Prints the first line that matches the pattern $1 in the output of the scripted tests $2, if one of them fails.
find_scripted_failure() {
  local output
  ninja --quiet -C "$scratch_directory/build/release" -j "$job_count" simulated_cluster_test || return 1
  if output=$("$scratch_directory/build/release/simulated_cluster_test" --gtest_filter="$2" 2>&1); then
    return 1
  fi
  grep -E -m 1 "$1" <<<"$output"
}

missed_count=0
for patch_file in "$@"; do
  echo "== $(basename "$patch_file" .patch)"
  patch --silent --no-backup-if-mismatch -d "$scratch_directory" -p1 <"$patch_file"
  ninja --quiet -C "$scratch_directory/build/release" -j "$job_count" hexad_simulate
  test_filter=$(sed -n 's/^Test: //p' "$patch_file")
  finder=find_failure
  [[ -z $test_filter ]] || finder=find_scripted_failure
  if ! "$finder" "$(sed -n 's/^Expected: //p' "$patch_file")" "$test_filter"; then
    echo "NOT DETECTED in ${test_filter:-$seed_count seeds}"
    missed_count=$((missed_count + 1))
  fi
  patch --silent --no-backup-if-mismatch -d "$scratch_directory" -p1 --reverse <"$patch_file"
done
echo "$missed_count of $# deliberate bugs were not detected"
((missed_count == 0))
