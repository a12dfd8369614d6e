package org.deskfarm.lab.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.deskfarm.format.topology.Floors;

/** What happens to which peer and when, in order of time. */
public record Trace(List<Step> steps) {
  /** What can happen to a peer. */
  public enum Event {
    LEAVE,
    CRASH,
    WIPE,
    JOIN,
    SLEEP,
    WAKE,
    CUT,
    /** It is cut off together with the others of its place, which it still reaches. */
    ISOLATE,
    HEAL;

    public boolean bringsBack() {
      return this == JOIN || this == WAKE || this == HEAL;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** What a row does to one peer. {@code side} are all the peers that the row names. */
  public record Step(Duration at, int peer, Event event, List<Integer> side) {
    public Step(Duration at, int peer, Event event) {
      this(at, peer, event, List.of(peer));
    }
  }

  private static final List<String> HEADER = List.of("at_s", "peer", "event");
  private static final Pattern DECORATION = Pattern.compile("[\\s\"\\uFEFF]");
  private static final long MAX_SECONDS = 1_000_000_000;

  /** Reads and checks a whole CSV file, for a cluster whose peers are on these floors. */
  public static Trace read(Path file, List<String> floors) throws IOException {
    List<String> lines = new String(Files.readAllBytes(file), UTF_8).lines().toList();
    if (lines.isEmpty() || !fields(lines.getFirst()).equals(HEADER)) {
      throw new IOException(file + " must begin with the line " + String.join(",", HEADER));
    }
    List<Step> steps = new ArrayList<>();
    for (int index = 1; index < lines.size(); index++) {
      List<String> fields = fields(lines.get(index));
      try {
        if (!fields.stream().allMatch(String::isEmpty)) {
          steps.addAll(
              steps(fields, floors, steps.isEmpty() ? Duration.ZERO : steps.getLast().at()));
        }
      } catch (IllegalArgumentException e) {
        throw new IOException(file + ", line " + (index + 1) + ": " + e.getMessage(), e);
      }
    }
    return new Trace(List.copyOf(steps));
  }

  private static List<String> fields(String line) {
    return List.of(DECORATION.matcher(line).replaceAll("").toLowerCase(Locale.ROOT).split(",", -1));
  }

  private static List<Step> steps(List<String> fields, List<String> floors, Duration earliest) {
    if (fields.size() != HEADER.size()) {
      throw new IllegalArgumentException("expected 3 fields, but found " + fields.size());
    }
    Duration at = time(fields.get(0));
    if (at.compareTo(earliest) < 0) {
      throw new IllegalArgumentException("the rows must be sorted by time");
    }
    String who = fields.get(1);
    List<Integer> side = who.contains(":") ? place(who, floors) : List.of(peer(who, floors.size()));
    Event event = event(fields.get(2));
    return side.stream().map(peer -> new Step(at, peer, event, side)).toList();
  }

  private static List<Integer> place(String text, List<String> floors) {
    List<Integer> peers =
        IntStream.range(0, floors.size())
            .filter(peer -> namesOf(floors.get(peer)).contains(text))
            .boxed()
            .toList();
    if (peers.isEmpty()) {
      throw new IllegalArgumentException(
          "there is no \""
              + text
              + "\"; the last peer is in "
              + String.join(" and ", namesOf(floors.getLast())));
    }
    return peers;
  }

  private static List<String> namesOf(String floor) {
    String name = "floor:" + Floors.label(floor);
    return Floors.site(floor).isEmpty()
        ? List.of(name)
        : List.of("site:" + Floors.site(floor), name);
  }

  private static Duration time(String text) {
    double seconds =
        text.matches("(\\d+\\.?\\d*|\\.\\d+)(e[-+]?\\d+)?") ? Double.parseDouble(text) : -1;
    if (seconds < 0 || seconds > MAX_SECONDS) {
      throw new IllegalArgumentException("\"" + text + "\" is not a time in seconds");
    }
    return Duration.ofMillis(Math.round(seconds * 1000));
  }

  private static int peer(String text, int peers) {
    if (!text.matches("\\d{1,9}") || Integer.parseInt(text) >= peers) {
      throw new IllegalArgumentException(
          "there is no peer \"" + text + "\"; they are numbered 0 to " + (peers - 1));
    }
    return Integer.parseInt(text);
  }

  private static Event event(String text) {
    for (Event event : Event.values()) {
      if (event.toString().equals(text)) {
        return event;
      }
    }
    throw new IllegalArgumentException(
        "\"" + text + "\" is none of the events " + List.of(Event.values()));
  }
}
