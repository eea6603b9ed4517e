#!/usr/bin/env bash
# Starts or stops a PostgreSQL 18 primary with two standbys on 127.0.0.1, without authentication.
# The programs are taken from POSTGRESQL_HOME/bin, or else from PATH. See docs/comparison.md.
set -euo pipefail

script_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)

: "${POSTGRESQL_BASE_PORT:=17432}"
# Further lines of postgresql.conf.
: "${POSTGRESQL_SETTINGS:=}"
PATH=${POSTGRESQL_HOME:+$POSTGRESQL_HOME/bin:}$PATH

exit_with_usage() {
  echo "usage: cluster.sh up|down STATE_DIRECTORY" >&2
  exit 2
}

# PostgreSQL does not run as root, so root runs it as the user nobody.
run_unprivileged() {
  if ((EUID == 0)); then
    setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups "$@"
  else
    "$@"
  fi
}

start_node() {
  run_unprivileged pg_ctl start -s -D "node$1" -l "node$1.log" -o "-p $((POSTGRESQL_BASE_PORT + $1))"
}

start_cluster() {
  local node
  if [[ $(initdb --version) != *') 18.'* ]]; then
    echo "cluster.sh: PostgreSQL 18 is neither in POSTGRESQL_HOME nor on PATH" >&2
    exit 1
  fi
  if ((EUID == 0)); then chown nobody .; fi
  run_unprivileged initdb -D node0 -U postgres -A trust --locale C --no-data-checksums >/dev/null
  cat "$script_directory/postgresql.conf" - <<<"$POSTGRESQL_SETTINGS" >>node0/postgresql.conf
  start_node 0
  for node in 1 2; do
    run_unprivileged pg_basebackup -h 127.0.0.1 -p "$POSTGRESQL_BASE_PORT" -U postgres \
      -D "node$node" --write-recovery-conf --checkpoint fast --create-slot --slot "node$node"
    start_node $node
  done
  echo "3 nodes ready; the primary has port $POSTGRESQL_BASE_PORT"
}

stop_cluster() {
  local node
  for node in 0 1 2; do
    if [[ -f node$node/postmaster.pid ]]; then
      run_unprivileged pg_ctl stop -s -D "node$node" -m immediate
    fi
  done
}

(($# == 2)) || exit_with_usage
case $1 in
  up)
    mkdir -p "$2"
    cd "$2"
    start_cluster
    ;;
  down)
    cd "$2"
    stop_cluster
    ;;
  *) exit_with_usage ;;
esac
