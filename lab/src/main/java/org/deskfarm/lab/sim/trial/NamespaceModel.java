package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What every name must hold, now and after each earlier record: a model of a flat namespace. */
final class NamespaceModel {
  private static final int REPLACED_VERSIONS_KEPT = 2;

  private record Trashed(
      String name, List<Long> chunks, boolean replaced, Set<String> sharedWith) {}

  private final AgreedLog history;
  private final Map<String, NavigableMap<Integer, Optional<List<Long>>>> versions = new TreeMap<>();
  private final List<Trashed> trash = new ArrayList<>();
  private Predicate<List<Long>> inUse = _ -> false;
  private final Map<String, Set<String>> shares = new TreeMap<>();

  NamespaceModel(AgreedLog history) {
    this.history = history;
  }

  List<String> all() {
    return versions.keySet().stream().filter(name -> exists(name) && !isSnapshot(name)).toList();
  }

  /** As they are read. */
  List<String> snapshots() {
    return versions.keySet().stream().filter(name -> exists(name) && isSnapshot(name)).toList();
  }

  private static boolean isSnapshot(String name) {
    return name.contains("@");
  }

  boolean exists(String name) {
    return versionsOf(name).lastEntry().getValue().isPresent();
  }

  Optional<List<Long>> held(String name) {
    return versionsOf(name).lastEntry().getValue();
  }

  /** The principals that may read it, for the caller to change. */
  Set<String> sharedWith(String name) {
    return shares.computeIfAbsent(name, _ -> new TreeSet<>());
  }

  String lastChanged() {
    return versions.keySet().stream()
        .max(Comparator.comparing(name -> versionsOf(name).lastKey()))
        .orElse("/nothing");
  }

  List<Long> chunks(String name) {
    return versionsOf(name).lastEntry().getValue().orElse(List.of());
  }

  /** The chunks of every name, and of all that could be restored. */
  Stream<Long> kept() {
    return Stream.concat(all().stream().map(this::chunks), trash.stream().map(Trashed::chunks))
        .flatMap(List::stream);
  }

  /** Whether the name held this at some moment since the log had that length. */
  boolean heldSince(int length, String name, Optional<List<Long>> value) {
    var all = versionsOf(name);
    return all.tailMap(requireNonNull(all.floorKey(length)), true).containsValue(value);
  }

  /** Says which replaced versions stay in the trash, however many follow them. */
  void spare(Predicate<List<Long>> versions) {
    inUse = versions;
  }

  void create(String name, List<Long> chunks) {
    if (exists(name)) {
      trash.add(new Trashed(name, chunks(name), true, new TreeSet<>(sharedWith(name))));
      var older = trash.stream().filter(item -> item.replaced && item.name.equals(name)).toList();
      older.stream()
          .limit(Math.max(0, older.size() - REPLACED_VERSIONS_KEPT))
          .filter(item -> !inUse.test(item.chunks))
          .forEach(trash::remove);
    }
    versionsOf(name).put(history.length(), Optional.of(chunks));
  }

  void remove(String name, boolean purge) {
    if (!purge) {
      trash.add(new Trashed(name, chunks(name), false, sharedWith(name)));
    }
    shares.remove(name);
    versionsOf(name).put(history.length(), Optional.empty());
  }

  boolean inTrash(String name) {
    return trash.stream().anyMatch(item -> item.name.equals(name));
  }

  void restore(String name) {
    int newest = trash.stream().map(Trashed::name).toList().lastIndexOf(name);
    sharedWith(name).addAll(trash.get(newest).sharedWith);
    create(name, trash.remove(newest).chunks);
  }

  void unshare(String name, String principal) {
    sharedWith(name).remove(principal);
    trash.stream()
        .filter(item -> item.name.equals(name))
        .forEach(item -> item.sharedWith.remove(principal));
  }

  void unshareAll(String principal) {
    shares.values().forEach(each -> each.remove(principal));
    trash.forEach(item -> item.sharedWith.remove(principal));
  }

  void emptyTrash() {
    trash.clear();
  }

  private NavigableMap<Integer, Optional<List<Long>>> versionsOf(String name) {
    return versions.computeIfAbsent(name, _ -> new TreeMap<>(Map.of(0, Optional.empty())));
  }
}
