package org.deskfarm.lab.crowd;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.net.Authority;

/** Real seats, a crowd of stand-ins that has yet to start, and a client. */
final class Bed {
  static final Duration PATIENCE = Duration.ofMinutes(5);

  final SeatHosts hosts;
  final Crowd crowd;
  final Operator operator;

  Bed(Path launcher, Path folder, Workplace workplace, int hostCount, int peers, List<String> cores)
      throws IOException, InterruptedException {
    var authority = Authority.create();
    List<Contact> contacts =
        IntStream.range(0, hostCount)
            .mapToObj(
                number ->
                    SeatHosts.contact(folder, "host" + number, number)
                        .setFloor(workplace.floor(number))
                        .build())
            .toList();
    crowd = new Crowd(authority, folder, peers, workplace);
    hosts =
        new SeatHosts(launcher, folder, authority, cores, contacts, SeededHistory.snapshot(folder));
    Runtime.getRuntime().addShutdownHook(new Thread(hosts::close));

    operator = new Operator(authority, hosts.contacts);
  }

  void arrive(int peers, Duration span) throws IOException, InterruptedException {
    spread(peers, span, crowd::start);
    awaitPresent(0);
  }

  void awaitPresent(int missing) throws IOException, InterruptedException {
    int expected = hosts.contacts.size() + crowd.running();
    await(
        status ->
            status.getSeatsCount() == hosts.seats()
                && status.getPeersList().stream()
                        .filter(peer -> peer.getPresence() == Presence.PRESENT)
                        .count()
                    == expected - missing);
  }

  void await(Predicate<ClusterStatus> done) throws IOException, InterruptedException {
    long start = System.nanoTime();
    while (!done.test(operator.status())) {
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        throw new IOException("the cluster did not settle in " + PATIENCE.toSeconds() + " s");
      }
      // The status lists every peer, so asking for it is itself a load.
      Thread.sleep(250 + crowd.size / 4);
    }
  }

  static void spread(int peers, Duration span, IntConsumer visit) throws InterruptedException {
    long start = System.nanoTime();
    for (int number = 0; number < peers; number++) {
      NANOSECONDS.sleep(start + span.toNanos() * number / peers - System.nanoTime());
      visit.accept(number);
    }
  }
}
