# shellcheck shell=bash
# Sourced by the scripts in this directory: builds the module, and starts and stops both systems.

root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
# shellcheck source=bin/find-jdk.sh
source "$root/bin/find-jdk.sh"
export_java_home

: "${SYSTEMS:=cassandra curie}"
: "${SITE_COUNT:=5}"
: "${CPUS_PER_NODE:=1}"
: "${CURIE_DEV_OPTIONS:=--tls --heap-mib 3072 --cache-mib 1024}"
readonly nodes_per_site=3
server_core_count=$((SITE_COUNT * nodes_per_site * CPUS_PER_NODE))
core_count=$(nproc)

# The load generator has the remaining cores to itself, if there are enough of them.
client_cpus=0-$((core_count - 1))
if ((core_count - server_core_count >= 8)); then
  client_cpus=$server_core_count-$((core_count - 1))
fi

exit_with_error() {
  echo "${0##*/}: $1" >&2
  exit 2
}

# Checks the settings, sets output_directory to $1 and builds the module.
prepare_run() {
  [[ -n ${1:-} && $1 != -* ]] || exit_with_error "expected a directory; see docs/comparison.md"
  [[ "$SYSTEMS " =~ ^((cassandra|curie)\ )+$ ]] ||
    exit_with_error "SYSTEMS must list cassandra, curie or both, got '$SYSTEMS'"
  ((server_core_count > 0 && server_core_count <= core_count)) ||
    exit_with_error "the servers need $server_core_count cores, but there are $core_count"
  mkdir -p "$1"
  output_directory=$(realpath -- "$1")
  (cd "$root" && mvn -B -q -Ppeers -Dmaven.test.skip -pl peers -am package) >&2
}

run_java() {
  taskset -c "$client_cpus" "$JAVA_HOME/bin/java" -XX:+UseParallelGC -Xms2g \
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -cp "$root/peers/target/curie-peers.jar:$(<"$root/peers/target/classpath.txt")" "$@"
}

# Starts a new cluster of system $1, and sets cluster_directory.
start_cluster() {
  running_system=$1
  cluster_directory=$(mktemp -d "$output_directory/$1.XXXXXX")
  trap stop_cluster EXIT
  if [[ $1 == cassandra ]]; then
    "$root/peers/cassandra/cluster.sh" up "$cluster_directory" \
      "$SITE_COUNT" "$nodes_per_site" >&2
  else
    # Builds, if necessary, with all cores.
    "$root/bin/curie" --version >&2
    # shellcheck disable=SC2086 # CURIE_DEV_OPTIONS is a list of words.
    taskset -c "0-$((server_core_count - 1))" "$root/bin/curie" dev up -d "$cluster_directory" \
      --sites "$SITE_COUNT" --nodes "$nodes_per_site" --shards "$CPUS_PER_NODE" \
      $CURIE_DEV_OPTIONS >&2
  fi
}

# Stops the running cluster. Its directory stays, for the logs, only if the script has failed.
stop_cluster() {
  local exit_code=$?
  trap - EXIT
  if [[ $running_system == cassandra ]]; then
    STOP_TIMEOUT_SECONDS=0 "$root/peers/cassandra/cluster.sh" down "$cluster_directory"
  else
    "$root/bin/curie" dev down -d "$cluster_directory" >&2
  fi
  if ((exit_code == 0)); then rm -r "$cluster_directory"; fi
}
