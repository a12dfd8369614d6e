# shellcheck shell=bash
# Sourced by the scripts at the repository's root. Sets JAVA_HOME to a JDK of version 25 or later.

is_recent_jdk() {
  local line
  [[ -x $1/bin/javac && -r $1/release ]] || return 1
  while read -r line; do
    [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]] && return $((BASH_REMATCH[1] < 25))
  done <"$1/release"
  return 1
}

find_java() {
  local home
  for home in "${JAVA_HOME:-}" /usr/lib/jvm/* /opt/*jdk* /opt/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    ~/.sdkman/candidates/java/* ~/.jdks/*; do
    is_recent_jdk "$home" && export JAVA_HOME=$home && return
  done
  if home=$(command -v javac) && home=$(readlink -f "$home") && is_recent_jdk "${home%/bin/*}"; then
    export JAVA_HOME=${home%/bin/*}
    return
  fi
  echo "deskfarm needs JDK 25 or later, and found none. Install one (Temurin 25, for one)," \
    "and set JAVA_HOME to it if it isn't in a usual place." >&2
  exit 1
}

find_java
