#!/usr/bin/env bash
# Runs each line of cases.txt (name|reducers|mapper|reducer|settings...) on real Hadoop Streaming,
# and records its part files in expected/. Needs Maven, and Java 17 as `java`.
set -euo pipefail
cd "$(dirname "$0")"
version=3.4.2
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

for artifact in org.apache.hadoop:hadoop-{client-api,client-runtime,streaming}:$version \
  org.slf4j:slf4j-api:1.7.36 commons-logging:commons-logging:1.2 commons-cli:commons-cli:1.9.0; do
  (cd "$work" && mvn -q -B dependency:copy -Dartifact="$artifact" -DoutputDirectory=lib)
done

while IFS='|' read -r -a fields; do
  name=${fields[0]}
  options=(-D "hadoop.tmp.dir=$work/tmp" -D mapreduce.client.completion.pollinterval=100)
  for setting in "${fields[@]:4}"; do
    # Streaming runs on the older API, which reads the older name.
    options+=(-D "${setting/mapreduce.job.partitioner.class/mapred.partitioner.class}")
  done
  options+=(-numReduceTasks "${fields[1]}" -mapper "${fields[2]}")
  [[ -z ${fields[3]:-} ]] || options+=(-reducer "${fields[3]}")
  LC_ALL=C.UTF-8 java -cp "$work/lib/*" org.apache.hadoop.streaming.HadoopStreaming \
    "${options[@]}" -input "$PWD/input.txt" -output "$work/$name" </dev/null
  for part in "$work/$name"/part-*; do
    cat "$part"
    echo "-- end of part"
  done >"expected/$name.txt"
done <cases.txt
