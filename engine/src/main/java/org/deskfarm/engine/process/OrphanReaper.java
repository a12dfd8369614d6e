package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A shell that outlives this process, however that ends, and then kills the sessions and process
 * groups that it was last told of. A worker and its peer each clear up after the other, but they
 * may be killed together.
 */
final class OrphanReaper {
  /** Several rounds, as the processes may be starting more. */
  private static final String SCRIPT =
      """
      while read -r line; do leaders=$line; done
      [ -n "$leaders" ] && for round in 1 2 3; do
        for process in /proc/[0-9]*; do
          read -r stat <"$process/stat" && set -- ${stat##*) } || continue
          case " $leaders " in *" $3 "* | *" $4 "*) kill -s KILL "${process#/proc/}" ;; esac
        done
      done
      """;

  private final Set<Long> leaders = new TreeSet<>();
  private @Nullable Process shell;

  synchronized List<ProcessHandle> without(List<ProcessHandle> processes) {
    long own = shell == null ? 0 : shell.pid();
    return processes.stream().filter(process -> process.pid() != own).toList();
  }

  synchronized void watch(long leader, boolean wanted) throws IOException {
    if (wanted ? !leaders.add(leader) : !leaders.remove(leader)) {
      return;
    }
    if (shell == null || !shell.isAlive()) {
      shell =
          new ProcessBuilder("setsid", "sh", "-c", SCRIPT)
              .directory(new File("/"))
              .redirectErrorStream(true)
              .redirectOutput(Redirect.DISCARD)
              .start();
    }
    String line = leaders.stream().map(String::valueOf).collect(Collectors.joining(" ", "", "\n"));
    shell.getOutputStream().write(line.getBytes(US_ASCII));
    shell.getOutputStream().flush();
  }
}
