package org.deskfarm.core.store.state;

import static org.deskfarm.core.store.state.Spellings.composed;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Clearance.Spot;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.text.CommitMarkers;
import org.deskfarm.format.text.InputNames;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.TableRead;
import org.deskfarm.format.wire.VersionRead;

/**
 * Works out which files some typed names and patterns mean to a user, all from one state of the
 * tree. Only the leader uses these rules, and it logs the files that they gave, so they are free to
 * change.
 */
public final class Selection {
  /**
   * What a job reads.
   *
   * @param files each once, in the order of their paths
   * @param named the paths that the names and patterns matched
   * @param leftOut the first few of the hidden paths that were passed over, though they may be data
   * @param readers who may read all of it
   */
  public record Input(
      FileList files,
      List<String> named,
      List<String> leftOut,
      int leftOutTotal,
      List<PrincipalSet> readers,
      List<VersionRead> versions,
      Origins origins) {}

  /**
   * The declared tables that some matches have rows of, and the jobs whose outputs the others are
   * of.
   */
  public record Origins(List<TableRead> tables, Set<Long> writers) {}

  private static final int LEFT_OUT_SHOWN = 5;
  private static final long MATCH_BYTES = 130;
  private static final int MATCH_STEPS = 30;

  private final Clearance clearance;
  private final FolderSnapshots snapshots;
  private final Set<Audience> audiences = new HashSet<>();
  private final Map<String, NavigableMap<String, Inode>> matched = new LinkedHashMap<>();
  private final NavigableSet<String> leftOut = new TreeSet<>();

  private final NavigableSet<String> tableLogs = new TreeSet<>();
  private final Set<Long> writers = new TreeSet<>();
  private long matchedBytes;

  Selection(Clearance clearance, FolderSnapshots snapshots) {
    this.snapshots = snapshots;
    this.clearance = clearance;
  }

  /** Of the names in a named folder, those that {@link InputNames} takes for input. */
  public Input input(List<String> typed) {
    var named = new TreeMap<String, Inode>();
    typed.forEach(each -> named.putAll(matches(each)));
    named.forEach(TableFolder::requireSomePart);
    FileList files = TreeWalk.files(named, this::taken);
    TableFolder.requireRows(files);
    leftOut.removeAll(named.keySet());
    leftOut.addAll(tableLogs);
    String objection = InputNames.objectionToLeavingOut(leftOut);
    if (objection != null) {
      throw new Refused(INVALID, objection);
    }
    if (files.count() == 0 && !leftOut.isEmpty()) {
      throw new Refused(NOT_FOUND, "no files to read: " + whyLeftOut());
    }
    List<String> shown = leftOut.stream().limit(LEFT_OUT_SHOWN).toList();
    return new Input(
        files,
        List.copyOf(named.keySet()),
        shown,
        leftOut.size(),
        readers(),
        versions(),
        origins());
  }

  private boolean taken(String folder, String name) {
    InputNames.Kind kind = InputNames.kindOf(name);
    if (kind == InputNames.Kind.HIDDEN) {
      leftOut.add(Paths.join(folder, name));
    } else if (CommitMarkers.isName(name)
        || (name.contains(".json") && InputNames.isOfIceberg(Paths.join(folder, name)))) {
      tableLogs.add(Paths.join(folder, name));
    }
    return kind == InputNames.Kind.INPUT;
  }

  private String whyLeftOut() {
    return leftOut.first()
        + " was left out, as a hidden name or a shortcut; give its whole name to read it";
  }

  /**
   * What is at a name, or at each path that a pattern matches. Refuses if nothing is, or if the
   * user may not read all of it: a part would pass for the whole. No key leaves the catalogue but
   * through here.
   */
  public NavigableMap<String, Inode> matches(String typed) {
    var nodes = new TreeMap<String, Inode>();
    for (Spot spot : find(typed, true).values()) {
      Spot closed =
          Clearance.firstFailing(
              spot,
              audience -> {
                audiences.add(audience);
                return clearance.reads(audience);
              },
              Selection::hidesNothing);
      if (closed != null) {
        throw denied(typed, closed);
      }
      nodes.put(spot.path(), spot.node());
    }
    matched.put(typed, nodes);
    return nodes;
  }

  /**
   * As much of it as the user may read, for an answer that has no keys. The top stands for the
   * snapshots too.
   */
  public NavigableMap<String, Inode> readableParts(String typed) {
    var parts = new TreeMap<String, Inode>();
    browse(typed).forEach(spot -> clearance.addReadableParts(spot, parts));
    if (Paths.names(typed).isEmpty()) {
      snapshots.addOtherFiles(clearance.user, parts);
    }
    return parts;
  }

  /** The matches that the user may read, or that lead to something that the user may. */
  Collection<Spot> browse(String typed) {
    return find(typed, false).values();
  }

  /** Refuses as {@link #matches} does, but not for what has yet to exist. */
  public void requireReadable(String typed) {
    try {
      var _ = matches(typed);
    } catch (Refused refused) {
      if (refused.reason() != NOT_FOUND) {
        throw refused;
      }
    }
  }

  /** The snapshots that some names or patterns lie in, each as it is read. */
  public List<String> snapshotsOf(List<String> typed) {
    return typed.stream()
        .filter(each -> each.contains("@"))
        .flatMap(each -> Stream.ofNullable(snapshots.holding(Paths.tidyPattern(each))))
        .map(FolderSnapshots.Kept::readAs)
        .distinct()
        .toList();
  }

  /** Of each name and pattern that has been matched so far. */
  public List<VersionRead> versions() {
    List<VersionRead> versions = new ArrayList<>();
    matched.forEach(
        (typed, nodes) -> {
          int base = base(typed, nodes.firstKey()).length();
          long version =
              nodes.entrySet().stream()
                  .mapToLong(
                      match ->
                          match.getValue().version()
                              * (2L * match.getKey().substring(base).hashCode() + 1))
                  .sum();
          versions.add(VersionRead.newBuilder().setPath(typed).setVersion(version).build());
        });
    return versions;
  }

  /** Of all that has been matched so far. */
  public Origins origins() {
    List<TableRead> tables = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    matched
        .values()
        .forEach(nodes -> nodes.values().forEach(node -> addSources(node, seen, tables)));
    return new Origins(tables, writers);
  }

  private void addSources(Inode node, Set<String> seen, List<TableRead> tables) {
    if (!node.isFolder()) {
      String sources = node.packed().sourcesKey();
      if (sources != null && seen.add(sources)) {
        tables.addAll(node.packed().sources());
      }
      return;
    }
    TableFolder table = TableFolder.of(node);
    if (table != null) {
      TableReads.of(table.head()).forEach(tables::add);
    } else {
      noteWriter(node);
      node.children().values().forEach(child -> addSources(child, seen, tables));
    }
  }

  private void noteWriter(Inode folder) {
    if (folder.origin != null && !TableFolder.is(folder)) {
      writers.add(folder.origin.job());
    }
  }

  /** Of all that has been matched so far: see {@link OpenedVersion}. */
  long openedVersion() {
    return versions().stream().mapToLong(VersionRead::getVersion).sum()
        + matched.values().stream()
            .flatMap(nodes -> nodes.values().stream())
            .mapToLong(Inode::writings)
            .sum()
        + tableLogs.hashCode();
  }

  /** The very users who may read all that has been matched so far, or else just everyone. */
  public NavigableSet<String> readingUsers() {
    return audiences.stream()
        .filter(audience -> !audience.isCommon())
        .flatMap(audience -> audience.readers().stream())
        .filter(set -> !set.contains(Principals.EVERYONE))
        .map(clearance.groups::usersAmong)
        .reduce(
            (users, others) -> {
              users.retainAll(others);
              return users;
            })
        .orElseGet(() -> new TreeSet<>(Set.of(Principals.EVERYONE)));
  }

  /** Who may read all that has been matched so far. */
  public List<PrincipalSet> readers() {
    return Audience.commonReaders(audiences);
  }

  private NavigableMap<String, Spot> find(String typed, boolean whole) {
    String path = Paths.tidyPattern(typed);
    Spot start = startOf(path);
    var found = new TreeMap<>(Map.of(start.path(), start));
    List<String> parts = Paths.names(path);
    var logsPassed = new ArrayList<String>();
    for (String part : parts.subList(Paths.names(start.path()).size(), parts.size())) {
      var below = new TreeMap<String, Spot>();
      for (Spot folder : found.values()) {
        noteWriter(folder.node());
        if (InputNames.isInput(part)) {
          addLogs(folder.path(), folder.node(), logsPassed);
        }
        if (!part.equals(InputNames.ICEBERG_FOLDER)) {
          addIcebergLog(folder.path(), folder.node(), logsPassed);
        }
        List<Spot> children =
            !whole && NamePattern.isPattern(part) && TableFolder.is(folder.node())
                ? List.of()
                : children(folder, part, whole);
        if (whole
            && folder.node().isFolder()
            && !clearance.reads(folder.audience())
            && (children.isEmpty()
                || new Spellings.Lookup(folder.node().children().keySet()).find(part) == null)) {
          throw denied(typed, folder);
        }
        for (Spot child : children) {
          // A change reads a table's side files as rows.
          if (TableFolder.is(folder.node())
              && !(whole
                  && TableNames.isOfSideFiles(part)
                  && path.endsWith("/" + part)
                  && !NamePattern.isPattern(part))) {
            throw TableFolder.unnameable(folder.path());
          }
          charge(child.path());
          below.put(child.path(), child);
        }
      }
      found = below;
    }
    if (found.isEmpty()) {
      clearance.requireRead(path);
      String hint = NamePattern.isPattern(path) ? ", and matches nothing as a pattern" : "";
      throw new Refused(
          NOT_FOUND,
          path + " does not exist" + hint + (leftOut.isEmpty() ? "" : "; " + whyLeftOut()));
    }
    noteLogsAbove(path, found, logsPassed);
    return found;
  }

  /** Every match is remembered, however many patterns it is found by. */
  private void charge(String match) {
    matchedBytes += MATCH_BYTES + match.length();
    WorkBudget.spend(MATCH_STEPS);
    WorkBudget.fit(matchedBytes);
  }

  /** The top of the tree, or of the snapshot that a path lies in. */
  private Spot startOf(String path) {
    Spot snapshot = snapshots.topOf(path);
    if (snapshot != null) {
      clearance.requireReadOfSnapshot(path, snapshot);
    }
    return snapshot == null ? clearance.top : snapshot;
  }

  private List<Spot> children(Spot folder, String part, boolean whole) {
    boolean open = clearance.reads(folder.audience());
    Predicate<String> visible =
        name ->
            InputNames.isInput(name)
                || (clearance.reads(folder.child(name).audience()) && taken(folder.path(), name));
    return matching(part, folder.node().children(), visible).stream()
        .map(folder::child)
        .filter(
            child ->
                (whole && open && !hidesNothing(folder, child))
                    || clearance.reaches(child.node(), child.audience()))
        .toList();
  }

  /** A missing part has only a name, which is no secret to its folder's readers. */
  private static boolean hidesNothing(Spot folder, Spot child) {
    return !folder.audience().isCommon() && MissingParts.isPlaceholder(child.node());
  }

  /** It names only what was typed, or what a listing would show. */
  private Refused denied(String typed, Spot closed) {
    String path = Paths.tidyPattern(typed);
    clearance.requireRead(path);
    Audience above = clearance.audienceAt(Paths.parent(closed.path()));
    boolean listed = !above.isCommon() && clearance.reads(above);
    return clearance.denied(listed ? closed.path() : "something in " + path, closed);
  }

  /** The logs of the tables that lie above what has been matched, but for files named outright. */
  NavigableSet<String> tableLogs() {
    return tableLogs;
  }

  /** The top is everybody's, so it is never taken for a table. */
  private static void addLogs(String path, Inode folder, List<String> logs) {
    for (String log : InputNames.TABLE_LOGS) {
      if (folder.children().containsKey(log) && !path.equals(Paths.ROOT)) {
        logs.add(Paths.join(path, log));
      }
    }
    for (String prefix : path.equals(Paths.ROOT) ? List.<String>of() : CommitMarkers.PREFIXES) {
      for (String marker :
          folder.children().subMap(prefix, prefix + Character.MAX_VALUE).keySet()) {
        WorkBudget.spend(MATCH_STEPS);
        logs.add(Paths.join(path, marker));
      }
    }
  }

  private static void addIcebergLog(String path, Inode folder, List<String> logs) {
    Inode log = folder.children().get(InputNames.ICEBERG_FOLDER);
    if (log == null || path.equals(Paths.ROOT)) {
      return;
    }
    for (String name : log.children().keySet()) {
      WorkBudget.spend(MATCH_STEPS);
      String version = Paths.join(Paths.join(path, InputNames.ICEBERG_FOLDER), name);
      if (InputNames.isOfIceberg(version)) {
        logs.add(version);
        return;
      }
    }
  }

  private void noteLogsAbove(String typed, NavigableMap<String, Spot> found, List<String> logs) {
    String first = found.firstKey();
    boolean outright =
        base(typed, first).equals(first) && !found.firstEntry().getValue().node().isFolder();
    for (String log : outright ? List.<String>of() : logs) {
      String table = Paths.parent(InputNames.isOfIceberg(log) ? Paths.parent(log) : log) + "/";
      String below = found.ceilingKey(table);
      if (below != null && below.startsWith(table)) {
        tableLogs.add(log);
      }
    }
  }

  /**
   * One of a pattern's matches, up to the first name that was a wildcard's. A plain name's whole.
   */
  static String base(String typed, String match) {
    List<String> parts = Paths.names(typed);
    List<String> names = Paths.names(match);
    int plain = 0;
    while (plain < parts.size() && composed(parts.get(plain)).equals(composed(names.get(plain)))) {
      plain++;
    }
    return Paths.ROOT + String.join("/", names.subList(0, plain));
  }

  /** Whether a name or pattern would take in this path, or a folder above it, once it exists. */
  public static boolean covers(String typed, String path) {
    List<String> parts = Paths.names(typed);
    List<String> names = Paths.names(path);
    for (int i = 0; i < parts.size(); i++) {
      if (i == names.size() || !couldMean(parts.get(i), names.get(i))) {
        return false;
      }
    }
    return true;
  }

  private static boolean couldMean(String part, String name) {
    try {
      return !matching(part, Map.of(name, name), _ -> true).isEmpty();
    } catch (Refused notAPattern) {
      return false;
    }
  }

  /**
   * A name such as "claims [final].csv" means itself, however its accents are composed, since macOS
   * writes a letter and its accent apart. Patterns match only visible names.
   */
  public static List<String> matching(
      String part, Map<String, ?> folder, Predicate<String> visible) {
    String itself = new Spellings.Lookup(folder.keySet()).find(part);
    if (itself != null || !NamePattern.isPattern(part)) {
      return Stream.ofNullable(itself).toList();
    }
    var pattern = new NamePattern(composed(part));
    var names = new ArrayList<String>();
    for (String name : folder.keySet()) {
      if (pattern.matches(composed(name)) && visible.test(name)) {
        names.add(name);
      }
    }
    return names;
  }
}
