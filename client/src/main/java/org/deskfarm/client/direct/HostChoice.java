package org.deskfarm.client.direct;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.DirectPlaces;
import org.deskfarm.format.wire.ObjectRef;

/** In which order the peers that the leader named are asked to run a task. */
final class HostChoice {
  /** Fetching less takes a small part of what starting a worker would. */
  private static final long WORTH_A_COLD_WORKER = 8_000_000;

  private final DirectPlaces places;
  private final Map<Long, List<Integer>> holders = new HashMap<>();

  /** How many of the query's objects each host has. Its later tasks so stay where its first ran. */
  private final int[] objectsHeld;

  HostChoice(DirectPlaces places, List<Long> objects) {
    this.places = places;
    objectsHeld = new int[places.getHostsCount()];
    for (int at = 0; at < objects.size(); at++) {
      holders.put(objects.get(at), places.getHolders(at).getPresentList());
      places.getHolders(at).getPresentList().forEach(host -> objectsHeld[host]++);
    }
  }

  ByteString circle() {
    return places.getCircle();
  }

  /** Those that hold most of the input come first. If it is small, homes come before those. */
  List<Contact> forReading(Stream<Chunk> chunks) {
    long[] held = new long[places.getHostsCount()];
    long bytes = 0;
    for (ObjectRef object : chunks.map(Chunk::getObject).distinct().toList()) {
      bytes += object.getSize();
      holders.getOrDefault(object.getId(), List.of()).forEach(at -> held[at] += object.getSize());
    }
    boolean small = bytes < WORTH_A_COLD_WORKER;
    return IntStream.range(0, held.length)
        .filter(host -> host < places.getHomes() || held[host] > 0)
        .boxed()
        .sorted(
            Comparator.comparing((Integer host) -> small && host >= places.getHomes())
                .thenComparingLong(host -> -held[host])
                .thenComparingInt(host -> -objectsHeld[host]))
        .map(places::getHosts)
        .toList();
  }
}
