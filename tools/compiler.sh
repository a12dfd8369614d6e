# shellcheck shell=bash disable=SC2034 # The launchers read compiler_options.
# Sourced by both launchers. journal/compilers.md has the measurements.

# Takes the command line, and sets compiler_options and may_lead. Only a command that works through
# much data itself repays the time of the JVM's optimising compiler.
choose_compiler() {
  compiler_options=(-XX:TieredStopAtLevel=4)
  may_lead=false
  [[ " $* " == *" --local "* ]] && return
  while [[ ${1:-} == --* ]]; do
    if [[ $1 == *=* || $# == 1 ]]; then shift; else shift 2; fi
  done
  case ${1:-} in
    peer)
      if [[ ${2:-} == run ]] && grep -qsx 'compilers *= *both[[:space:]]*' "${4:-/var/lib/deskfarm}/peer.properties"; then
        may_lead=true
        # A new leader then has its code in half the time, and as fast. See journal/leaders-compiler.md.
        compiler_options+=(-XX:InlineSmallCode=500 -XX:FreqInlineSize=150)
      else
        compiler_options=(-XX:TieredStopAtLevel=1)
      fi
      ;;
    # It runs all day beside an analyst's own programs, and garbage would fill any heap.
    gateway) compiler_options+=(-Xmx640m -Xms48m -Xmn32m -XX:MaxHeapFreeRatio=40 -XX:-ShrinkHeapInSteps) ;;
    # A night at full size wanders over gigabytes, and spends its time on misses and collections.
    sim)
      compiler_options+=(-XX:-UseSerialGC -XX:+UseParallelGC -XX:MaxRAMPercentage=75 -XX:ErgoHeapSizeLimit=22g)
      if [[ $OSTYPE == linux* ]]; then compiler_options+=(-XX:+UseTransparentHugePages); fi
      ;;
    # Inlining less makes their loops as fast, and compiled much sooner. Chunks' buffers last, so
    # the collector needn't copy them. See journal/loading-speed.md.
    put | sync)
      compiler_options+=(-XX:InlineSmallCode=500 -XX:FreqInlineSize=150 -XX:PretenureSizeThreshold=6m)
      if [[ $OSTYPE == linux* ]]; then compiler_options+=(-XX:+UseTransparentHugePages); fi
      ;;
    sql | run | stream | job | ls | mv | rm | trash | fsck | status | df)
      compiler_options=(-XX:TieredStopAtLevel=1 -XX:CompileThresholdScaling=10)
      ;;
  esac
}
