#!/usr/bin/env bash
# Starts or stops a multi-data-center Cassandra cluster on loopback addresses, or this machine's node
# of a data center on separate machines. See docs/comparison.md.
set -euo pipefail

script_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)

: "${HEAP_SIZE:=3g}"
: "${PROCESSOR_COUNT:=4}"
: "${COMMITLOG_SYNC:=batch}"
: "${COMMITLOG_GROUP_WINDOW:=2ms}"
: "${COMMITLOG_ACCESS_MODE:=direct}"
: "${ROW_CACHE_SIZE:=0MiB}"
: "${MEMTABLE_SIZE:=768MiB}"
: "${DISK_ACCESS_MODE:=mmap}"
: "${ADDRESS_PREFIX:=127.77}"
: "${JMX_BASE_PORT:=17000}"
: "${START_TIMEOUT_SECONDS:=300}"
: "${STOP_TIMEOUT_SECONDS:=60}"

exit_with_error() {
  echo "cluster.sh: $1" >&2
  exit 1
}

exit_with_usage() {
  echo "usage: cluster.sh up STATE_DIRECTORY [DATA_CENTER_COUNT [NODES_PER_DATA_CENTER]]" >&2
  echo "       cluster.sh join STATE_DIRECTORY NODE_NUMBER HOST..." >&2
  echo "       cluster.sh down STATE_DIRECTORY" >&2
  exit 2
}

# Succeeds if the recorded PID is a JVM started for node_directory, so a reused PID is never signaled.
is_node_running() {
  local node_directory=$1
  [[ -f $node_directory/pid ]] &&
    grep -qszxF -- "-Dcassandra.storagedir=$node_directory" "/proc/$(<"$node_directory/pid")/cmdline"
}

# Cassandra 5.0 does not run on the JDK that Curie needs.
find_java_17() {
  for java_home in "${CASSANDRA_JAVA_HOME:-}" /usr/lib/jvm/*; do
    grep -qs '^JAVA_VERSION="17[."]' "$java_home/release" && return
  done
  exit_with_error "JDK 17 is neither in CASSANDRA_JAVA_HOME nor under /usr/lib/jvm"
}

resolve_jars() {
  [[ -d $state_directory/lib ]] && return
  mvn -B -q -f "$script_directory/pom.xml" dependency:copy-dependencies \
    -DincludeScope=runtime -DoutputDirectory="$state_directory/lib.partial"
  mv "$state_directory/lib.partial" "$state_directory/lib"
}

write_node_config() {
  local node_directory=$1 data_center=$2 node=$3 address=$4
  # Tokens are evenly spaced within a data center and offset by data_center to stay unique.
  local half_step=$((9223372036854775807 / nodes_per_data_center))
  local token=$(((2 * node - 1 - nodes_per_data_center) * half_step + data_center))
  local group_window=0ms
  [[ $COMMITLOG_SYNC == group ]] && group_window=$COMMITLOG_GROUP_WINDOW
  mkdir -p "$node_directory/conf/triggers"
  echo "$address" >"$node_directory/address"
  sed -e "s/@ROW_CACHE_SIZE@/$ROW_CACHE_SIZE/" \
    -e "s/@MEMTABLE_SIZE@/$MEMTABLE_SIZE/" \
    -e "s/@DISK_ACCESS_MODE@/$DISK_ACCESS_MODE/" \
    -e "s/@ADDRESS@/$address/" \
    -e "s/@SEEDS@/$seeds/" \
    -e "s/@TOKEN@/$token/" \
    -e "s/@COMMITLOG_SYNC@/$COMMITLOG_SYNC/" \
    -e "s/@COMMITLOG_GROUP_WINDOW@/$group_window/" \
    -e "s/@COMMITLOG_ACCESS_MODE@/$COMMITLOG_ACCESS_MODE/" \
    "$script_directory/conf/cassandra.yaml.template" >"$node_directory/conf/cassandra.yaml"
  printf 'dc=dc%d\nrack=rack1\n' "$data_center" >"$node_directory/conf/cassandra-rackdc.properties"
}

# The arguments after the first are JVM options.
start_node() {
  local node_directory=$1
  shift
  local jamm_jars=("$state_directory"/lib/jamm-*.jar)
  LD_PRELOAD=$jemalloc nohup "$java_home/bin/java" "@$script_directory/conf/jvm.options" \
    "-Xms$HEAP_SIZE" "-Xmx$HEAP_SIZE" "-XX:ActiveProcessorCount=$PROCESSOR_COUNT" \
    "-Xlog:gc:file=$node_directory/gc.log" "-javaagent:${jamm_jars[0]}" \
    "-Dcassandra.storagedir=$node_directory" "$@" \
    "-Dlogback.configurationFile=$script_directory/conf/logback.xml" \
    -cp "$node_directory/conf:$state_directory/lib/*" \
    org.apache.cassandra.service.CassandraDaemon >"$node_directory/server.log" 2>&1 </dev/null &
  echo $! >"$node_directory/pid"
}

wait_until_ready() {
  local node_directory=$1 deadline=$2
  until sleep 0.2 && grep -qs 'Startup complete' "$node_directory/server.log"; do
    is_node_running "$node_directory" ||
      exit_with_error "node exited; see $node_directory/server.log, then run 'down'"
    ((SECONDS < deadline)) ||
      exit_with_error "$node_directory not ready after $START_TIMEOUT_SECONDS s; run 'down'"
  done
}

prepare_start() {
  local node_directory
  [[ $COMMITLOG_SYNC =~ ^(batch|group)$ ]] ||
    exit_with_error "COMMITLOG_SYNC must be batch or group, got '$COMMITLOG_SYNC'"
  mkdir -p "$state_directory"
  for node_directory in "$state_directory"/dc*-node*; do
    is_node_running "$node_directory" && exit_with_error "$node_directory is already running"
  done
  find_java_17
  # Like Cassandra's own start script, preload jemalloc if it is installed.
  jemalloc=$(find /usr/lib /usr/lib64 -maxdepth 2 -name 'libjemalloc.so*' -print -quit 2>/dev/null || true)
  resolve_jars
}

start_cluster() {
  local data_center node node_directory jmx_port node_directories=()
  prepare_start
  seeds=$(seq -s, -f "$ADDRESS_PREFIX.%g.1" "$data_center_count")
  for data_center in $(seq "$data_center_count"); do
    for node in $(seq "$nodes_per_data_center"); do
      node_directory=$state_directory/dc$data_center-node$node
      write_node_config "$node_directory" "$data_center" "$node" "$ADDRESS_PREFIX.$data_center.$node"
      jmx_port=$((JMX_BASE_PORT + 100 * data_center + node))
      echo "$jmx_port" >"$node_directory/jmx_port"
      start_node "$node_directory" "-Dcassandra.jmx.local.port=$jmx_port" \
        -Djava.rmi.server.hostname=127.0.0.1
      node_directories+=("$node_directory")
    done
  done
  local deadline=$((SECONDS + START_TIMEOUT_SECONDS))
  for node_directory in "${node_directories[@]}"; do
    wait_until_ready "$node_directory" "$deadline"
  done
  echo "${#node_directories[@]} nodes ready; contact points (port 9042): $seeds"
}

# Starts node $1, counted from 1, of the data center on the hosts that follow. CQL and JMX (port 7199)
# are open to the network without authentication.
join_cluster() {
  local node=$1 node_directory=$state_directory/dc1-node$1
  shift
  nodes_per_data_center=$#
  seeds=$1
  prepare_start
  write_node_config "$node_directory" 1 "$node" "${!node}"
  start_node "$node_directory" -Dcassandra.jmx.remote.port=7199 "-Djava.rmi.server.hostname=${!node}" \
    -Dcom.sun.management.jmxremote.rmi.port=7199 -Dcom.sun.management.jmxremote.authenticate=false
  wait_until_ready "$node_directory" $((SECONDS + START_TIMEOUT_SECONDS))
}

stop_cluster() {
  local node_directory deadline=$((SECONDS + STOP_TIMEOUT_SECONDS))
  for node_directory in "$state_directory"/dc*-node*; do
    if is_node_running "$node_directory"; then kill "$(<"$node_directory/pid")" || true; fi
  done
  for node_directory in "$state_directory"/dc*-node*; do
    while is_node_running "$node_directory"; do
      if ((SECONDS >= deadline)); then kill -KILL "$(<"$node_directory/pid")" || true; fi
      sleep 0.2
    done
    rm -f "$node_directory/pid"
  done
}

(($# >= 2)) || exit_with_usage
state_directory=$(realpath -m -- "$2")
case $1 in
  up)
    data_center_count=${3:-5}
    nodes_per_data_center=${4:-3}
    [[ $data_center_count =~ ^[1-9][0-9]?$ && $nodes_per_data_center =~ ^[1-9][0-9]?$ ]] ||
      exit_with_error "DATA_CENTER_COUNT and NODES_PER_DATA_CENTER must be integers from 1 to 99"
    [[ $ADDRESS_PREFIX =~ ^127\.[0-9]{1,3}$ ]] ||
      exit_with_error "ADDRESS_PREFIX must have the form 127.N, got '$ADDRESS_PREFIX'"
    start_cluster
    ;;
  join)
    [[ ${3:-} =~ ^[1-9][0-9]?$ && $3 -le $(($# - 3)) ]] || exit_with_usage
    join_cluster "${@:3}"
    ;;
  down) stop_cluster ;;
  *) exit_with_usage ;;
esac
