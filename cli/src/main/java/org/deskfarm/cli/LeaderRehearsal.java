package org.deskfarm.cli;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.management.JMException;
import javax.management.ObjectName;
import org.deskfarm.lab.night.Nights;
import org.deskfarm.peer.LeaderWarmUp;

/**
 * The part of the {@link Rehearsal} that makes the leader's code hot, for {@link LeaderWarmUp}: a
 * modelled job through an exodus and two changes of leader.
 */
final class LeaderRehearsal {
  private static final int PEERS = 150;
  private static final String JOB =
      "sim --full-size --office calm --start warm --cores 0.18 --peers-per-machine 10"
          + " --data 30GB --maps 1350 --reducers 60 --kill-leader 4 --kill-leader 10";

  private LeaderRehearsal() {}

  static void run(Path scratch, Path cache) throws Exception {
    Path trace = Files.write(scratch.resolve("exodus.csv"), exodus());
    List<String> words = new ArrayList<>(List.of(JOB.split(" ")));
    words.addAll(List.of("--peers=" + PEERS, "--trace=" + trace));
    Nights.rehearse(
        () -> {
          Rehearsal.command(words.toArray(String[]::new));
          return true;
        });
    LeaderWarmUp.prepare(cache, initialisedClasses());
  }

  /** Every third peer goes, and half of those return. */
  private static List<String> exodus() {
    List<String> rows = new ArrayList<>(List.of("at_s,peer,event"));
    for (int peer = 0; peer < PEERS; peer += 3) {
      rows.add((6 + 3.0 * peer / PEERS) + "," + peer + (peer % 2 == 0 ? ",crash" : ",sleep"));
    }
    for (int peer = 0; peer < PEERS; peer += 6) {
      rows.add((12 + 3.0 * peer / PEERS) + "," + peer + ",join");
    }
    return rows;
  }

  /** A lambda's class can't be named, and the cache has those initialised already. */
  private static List<String> initialisedClasses() throws JMException {
    var command = new ObjectName("com.sun.management:type=DiagnosticCommand");
    Object[] noOptions = {new String[0]};
    String[] signature = {String[].class.getName()};
    Object table =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(command, "vmClasses", noOptions, signature);
    return table
        .toString()
        .lines()
        .filter(row -> row.contains(" fully_initialized "))
        .map(row -> List.of(row.strip().split(" ")).getLast())
        .filter(name -> !name.contains("/"))
        .sorted()
        .toList();
  }
}
