# shellcheck shell=bash disable=SC2154 # The caller sets root.
# Sourced by ./deskfarm. Turns the sources into an app: a folder under target/apps with copies of
# the jars and a start-up cache. An app never changes, so a rebuild can't harm a running cluster.

apps=$root/target/apps
packaged=$root/cli/target/deskfarm.jar
duckdb=$root/sql/target/duckdb

# The cache only serves JVMs that agree with it on the first three.
jvm_options=(
  -XX:+UseCompactObjectHeaders --enable-native-access=ALL-UNNAMED
  --sun-misc-unsafe-memory-access=allow
  -XX:+UnlockDiagnosticVMOptions -XX:ArchiveRelocationMode=0
  -XX:+UseSerialGC -XX:-UsePerfData -Xlog:disable -Xlog:all=error:stderr
)

# Folders count too, since deleting a file changes only its folder.
is_newer_than_sources() {
  [[ -f $1 && -z $(find "$root"/pom.xml "$root"/*/pom.xml "$root"/*/src/main \
    -name __pycache__ -prune -o -newer "$1" -print -quit) ]]
}

# An app also goes stale when the JDK changes or the checkout moves.
is_ready() {
  local app
  is_newer_than_sources "$apps/current" && read -r app <"$apps/current" &&
    [[ $apps/$app/jdk -ef $JAVA_HOME && ! $JAVA_HOME/release -nt $apps/current &&
      $apps/$app/home -ef $root ]]
}

prepare() (
  mkdir -p "$apps"
  # The lock is held through a descriptor, so it goes with the process however that ends.
  exec 9>"$apps/lock"
  if command -v flock >/dev/null; then flock 9; else lockf 9; fi
  is_ready && exit
  local app
  app=$apps/$(date +%Y%m%d-%H%M%S)-$$
  mkdir "$app"
  # Dated before the build, so that a file edited during it causes another.
  echo "${app##*/}" >"$app/name"
  package "$app" 9>&-
  cp "$packaged" "$app/deskfarm.jar"
  cp -R "$duckdb" "$app"
  cp "$root"/examples/target/deskfarm-examples-*.jar "$app/examples.jar"
  train "$app" 9>&-
  ln -s "$JAVA_HOME" "$app/jdk"
  ln -s "$root" "$app/home"
  mv "$app/name" "$apps/current"
  remove_unused_apps "$app"
)

# Maven's last package will do, unless it is stale or was cut short.
package() {
  local examples=("$root"/examples/target/deskfarm-examples-*.jar)
  if is_newer_than_sources "$packaged" && [[ -d $duckdb && -f ${examples[0]} && ${#examples[@]} == 1 ]] &&
    "$JAVA_HOME/bin/jar" --list --file "$packaged" &>/dev/null; then
    return
  fi
  if ! command -v mvn >/dev/null; then
    echo "deskfarm needs Maven 3.8 or later to build itself, and mvn is not on the PATH."
    exit 1
  fi
  echo "Building deskfarm; this happens once after each change..."
  # A jar's name has the version, so an earlier release's would stay beside the new one.
  rm -f "$root"/{api,examples}/target/deskfarm-*.jar
  # The generator leaves behind the class of a message that has been removed.
  if [[ -n $(find "$root/format/src/main/protobuf" -newer "$packaged" 2>/dev/null) ]]; then
    rm -rf "$root/format/target"
  fi
  if ! (cd "$root" && mvn -q -B -T 1C -Dquick -Dmaven.test.skip package) >"$apps/build.log" 2>&1; then
    tail -n 40 "$apps/build.log"
    echo "The build failed. Its output is in $apps/build.log"
    exit 1
  fi
  touch -r "$1/name" "$packaged"
}

# Without a cache everything still works, but each JVM starts more slowly.
train() {
  if ! "$JAVA_HOME/bin/java" "${jvm_options[@]}" "-XX:AOTCacheOutput=$1/cache.aot" \
    "-Ddeskfarm.examples=$1/examples.jar" -cp "$1/deskfarm.jar" \
    org.deskfarm.cli.Rehearsal "$1/scratch" >"$apps/train.log" 2>&1; then
    echo "The start-up cache is incomplete or missing; see $apps/train.log"
  fi
  rm -rf "$1/scratch"
}

# A process names its app in its command line. New apps stay, for commands just starting.
remove_unused_apps() {
  local old running
  running=$(ps -Aww -o args=) || return 0
  for old in "${1%/*}"/*/; do
    if [[ $old != "$1/" && $running != *"$old"* && -z $(find "$old" -maxdepth 0 -mmin -2) ]]; then
      rm -rf "$old"
    fi
  done
}
