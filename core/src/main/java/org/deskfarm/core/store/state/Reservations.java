package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Reservation;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.TableWrite;
import org.jspecify.annotations.Nullable;

/** The names that running jobs have reserved for their outputs. */
final class Reservations {
  private final NavigableMap<String, Reservation> byPath = new TreeMap<>();

  /** The paths that erasures have reserved, by their jobs. */
  private final Map<Long, String> erasures = new HashMap<>();

  void add(Reservation reservation) {
    if (reservation.getTable() == TableWrite.ERASES_FROM_TABLE) {
      erasures.put(reservation.getJob(), reservation.getPath());
    }
    byPath.put(reservation.getPath(), reservation);
  }

  Reservation remove(String path) {
    Reservation ended = requireNonNull(byPath.remove(path));
    erasures.remove(ended.getJob(), path);
    return ended;
  }

  Stream<String> pathsOf(long job) {
    return byPath.values().stream().filter(each -> each.getJob() == job).map(Reservation::getPath);
  }

  @Nullable String erasedBy(long job) {
    return erasures.get(job);
  }

  /** The job that has reserved just this name, or 0. */
  long jobAt(String path) {
    return at(path).getJob();
  }

  Reservation at(String path) {
    return byPath.getOrDefault(path, Reservation.getDefaultInstance());
  }

  Stream<Reservation> below(String folder) {
    String prefix = Paths.prefix(folder);
    return byPath.subMap(prefix, prefix + Character.MAX_VALUE).values().stream();
  }

  /** Refuses if this name is reserved, or one above or below it. */
  void checkFree(String path, Clearance clearance) {
    String below = byPath.ceilingKey(Paths.prefix(path));
    if (below != null && Paths.within(below, path)) {
      boolean shown = clearance.governs(at(below).getOwner()) || clearance.isShown(below);
      throw taken(shown ? below : "something in " + path);
    }
    for (String at = path; !at.equals(Paths.ROOT); at = Paths.parent(at)) {
      if (byPath.containsKey(at)) {
        throw taken(at);
      }
    }
  }

  /** For a folder that is about to go. A commit would make it again, without its rights. */
  void keepClosed(String folder, Function<String, List<String>> withheldAt) {
    for (Reservation each :
        Stream.concat(Stream.ofNullable(byPath.get(folder)), below(folder)).toList()) {
      List<String> more =
          Sharings.without(withheldAt.apply(each.getPath()), each.getWithheldList());
      add(each.toBuilder().addAllWithheld(more).build());
    }
  }

  /** Takes a principal out of the limits that the outputs will have. */
  void narrow(String principal) {
    byPath.replaceAll(
        (_, each) ->
            each.toBuilder()
                .clearInputReaders()
                .addAllInputReaders(
                    Sharings.narrowed(each.getInputReadersList(), List.of(principal)))
                .build());
  }

  void save(Snapshot.Writer out) {
    byPath.values().forEach(each -> out.add(StoreFact.newBuilder().setReservation(each)));
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.RESERVATION)) {
      add(in.next().getReservation());
    }
  }

  private static Refused taken(String path) {
    return new Refused(EXISTS, path + " is reserved for the output of a running job");
  }
}
