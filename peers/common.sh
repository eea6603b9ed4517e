# shellcheck shell=bash
# Sourced by the scripts in this directory: builds the module, and starts and stops the systems.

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
server_cpus=0-$((server_core_count - 1))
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

# Checks the settings, sets output_directory to $1 and builds the module. $2 lists the systems that
# the calling script supports, separated by |.
prepare_run() {
  [[ -n $1 && $1 != -* ]] || exit_with_error "expected a directory; see docs/comparison.md"
  [[ "$SYSTEMS " =~ ^(($2)\ )+$ ]] ||
    exit_with_error "each word of SYSTEMS must be one of $2, got '$SYSTEMS'"
  [[ $SYSTEMS != *postgresql* || $SITE_COUNT == 1 ]] ||
    exit_with_error "postgresql needs SITE_COUNT=1, got $SITE_COUNT"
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
  elif [[ $1 == postgresql ]]; then
    taskset -c "$server_cpus" "$root/peers/postgresql/cluster.sh" up "$cluster_directory" >&2
  else
    # Builds, if necessary, with all cores.
    "$root/bin/curie" --version >&2
    # shellcheck disable=SC2086 # CURIE_DEV_OPTIONS is a list of words.
    taskset -c "$server_cpus" "$root/bin/curie" dev up -d "$cluster_directory" \
      --sites "$SITE_COUNT" --nodes "$nodes_per_site" --shards "$CPUS_PER_NODE" \
      $CURIE_DEV_OPTIONS >&2
  fi
}

# Stops the running cluster. Its directory stays, for the logs, only if the script has failed.
stop_cluster() {
  local exit_code=$?
  trap - EXIT
  if [[ $running_system == curie ]]; then
    "$root/bin/curie" dev down -d "$cluster_directory" >&2
  else
    STOP_TIMEOUT_SECONDS=0 "$root/peers/$running_system/cluster.sh" down "$cluster_directory"
  fi
  if ((exit_code == 0)); then rm -r "$cluster_directory"; fi
}
