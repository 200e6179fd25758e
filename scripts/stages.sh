# shellcheck shell=bash
# Functions for a script that runs independent stages. A failed stage does not stop the others.

failed_stages=()

# Usage: run_stage NAME COMMAND...
# The reported CPU time excludes processes that detach, such as those of a local cluster.
run_stage() {
  local name=$1
  local TIMEFORMAT="== $name took %0R s (CPU: %0U s user, %0S s system)"
  shift
  echo "== $name"
  time "$@" || failed_stages+=("$name")
}

# Exits with status 1, and names the failed stages, if there are any.
exit_if_any_stage_failed() {
  ((${#failed_stages[@]} > 0)) || return 0
  printf 'FAILED: %s\n' "${failed_stages[@]}" >&2
  exit 1
}
