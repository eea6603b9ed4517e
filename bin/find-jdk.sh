# shellcheck shell=bash
# Sourced by the scripts in this directory.

readonly required_java_version=25

# Succeeds if $1 is the home directory of Java $required_java_version. It reads the release file
# because starting a JVM to ask for its version would slow down every command.
is_required_java_home() {
  [[ -x $1/bin/java ]] && grep -qs "^JAVA_VERSION=\"${required_java_version}[.\"]" "$1/release"
}

# Exports JAVA_HOME, or explains how to install the JDK and fails.
export_java_home() {
  local candidate java_on_path
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" \
    /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_required_java_home "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  cat >&2 <<MESSAGE
curie: JDK $required_java_version was not found in JAVA_HOME, PATH or the usual installation directories.
Install one, for example:
  apt install openjdk-$required_java_version-jdk-headless    (Debian 13, Ubuntu 24.04)
  sdk install java $required_java_version-tem                (SDKMAN)
or unpack one from https://adoptium.net/temurin/releases/?version=$required_java_version and set JAVA_HOME.
MESSAGE
  return 1
}

# Prints how the paths of the AOT caches start, for the JARs in directory $1 and the JDK in
# JAVA_HOME. It identifies both, because JDK 25 does not always notice that a JAR has changed.
get_aot_cache_prefix() {
  local checksum
  read -r checksum _ < <({
    cat "$JAVA_HOME/release"
    find "$1/" -name '*.jar' -printf '%f %s %Ts\n' 2>/dev/null | LC_ALL=C sort
  } | cksum)
  echo "$1/$checksum"
}
