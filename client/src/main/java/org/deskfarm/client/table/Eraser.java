package org.deskfarm.client.table;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Names;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.format.schema.ChunkRuns;
import org.deskfarm.format.wire.ErasureReport;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.KeptVersion;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Remainder;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableLineage;
import org.deskfarm.format.wire.TablePart;
import org.deskfarm.format.wire.TableVersion;
import org.deskfarm.query.SqlText;
import org.deskfarm.sql.change.Compaction;
import org.deskfarm.sql.change.ErasedKeys;
import org.jspecify.annotations.Nullable;

/**
 * Erases keys from a table, and then from its snapshots. Each takes one commit, which notes the
 * keys and rewrites the parts that have any. If it is interrupted, the next run finishes it.
 */
public final class Eraser {
  /** Hears of each version as it is done. */
  public interface Listener {
    void erased(JobStatus job);

    /** It stays as it is, and `table erasures` lists it. */
    void passedOver(String why);
  }

  /** Gives keys, as one try at planning sees them. */
  private interface Source {
    Keys open(ChangeDraft draft, StoredTable target) throws IOException, InterruptedException;
  }

  /**
   * @param version changes whenever the keys may have
   * @param erasures those that the target will have had too. Null for a new one
   */
  private record Keys(ErasedKeys digests, long version, @Nullable List<Long> erasures) {}

  /** What a search of a table for some keys has found. Parts never change, so it stays true. */
  private record Search(long version, long table, boolean anyKeys, Set<String> cleanParts) {}

  private final Names names;
  private final TableStatements statements;
  private final Jobs jobs;
  private final String path;
  private final Supplier<ChangeDraft> drafts;
  private final Jobs.Watcher watcher;
  private @Nullable Search search;

  Eraser(
      Names names,
      TableStatements statements,
      Jobs jobs,
      String path,
      Supplier<ChangeDraft> drafts,
      Jobs.Watcher watcher) {
    this.names = names;
    this.statements = statements;
    this.jobs = jobs;
    this.path = path;
    this.drafts = drafts;
    this.watcher = watcher;
  }

  /**
   * Erases a request's keys, and finishes earlier erasures.
   *
   * @param request the path of the keys, or null only to finish earlier erasures
   * @param keepIn snapshots that this and later erasures are to pass over
   * @param release those that they are no longer to
   */
  public void erase(
      @Nullable String request, List<String> keepIn, List<String> release, Listener listener)
      throws IOException, InterruptedException {
    ErasureReport report = names.erasures(path);
    TableVersion own = own(report);
    Set<KeptVersion> kept = new LinkedHashSet<>(own.getLineage().getKeptList());
    Map<TableVersion, Boolean> holds = new LinkedHashMap<>();
    for (String snapshot : release) {
      versionsIn(snapshot, report).forEach(version -> holds.put(version, false));
    }
    for (String snapshot : keepIn) {
      versionsIn(snapshot, report).forEach(version -> holds.put(version, true));
    }
    for (Map.Entry<TableVersion, Boolean> hold : holds.entrySet()) {
      names.spare(hold.getKey(), hold.getValue());
      var _ =
          hold.getValue() ? kept.add(asKept(hold.getKey())) : kept.remove(asKept(hold.getKey()));
    }
    boolean untidy =
        !kept.equals(Set.copyOf(own.getLineage().getKeptList()))
            || (own.getHasStrays() && report.getErasures() > 0)
            || report.getRemaindersList().stream()
                .anyMatch(each -> each.getKind() == Remainder.Kind.TRASH);
    commit(
        path,
        (draft, table) ->
            request == null
                ? new Keys(ErasedKeys.NONE, 0, null)
                : new Keys(
                    KeyRequest.read(draft, request, table.spelled()),
                    draft.filesOf(request).version(),
                    null),
        kept,
        untidy,
        listener);
    catchUp(listener);
  }

  /** It goes on until each snapshot has had all the table's erasures. No key goes the other way. */
  private void catchUp(Listener listener) throws IOException, InterruptedException {
    Set<String> passedOver = new HashSet<>();
    Set<String> missed = new HashSet<>();
    while (true) {
      ErasureReport report = names.erasures(path);
      TableVersion own = own(report);
      Optional<TableVersion> next =
          report.getVersionsList().stream()
              .filter(each -> !each.getSpared() && !passedOver.contains(each.getPath()))
              .filter(each -> lacks(each, own))
              .findFirst();
      if (next.isEmpty()) {
        return;
      }
      String target = next.get().getPath();
      try {
        commit(
            target,
            (draft, table) -> keysOf(draft, own, table),
            own.getLineage().getKeptList(),
            true,
            listener);
      } catch (NotATable why) {
        listener.passedOver(String.valueOf(why.getMessage()));
        passedOver.add(target);
      } catch (Refused refused) {
        // A snapshot may be removed at any time.
        if (refused.reason() != Refusal.Reason.NOT_FOUND || !missed.add(target)) {
          throw refused;
        }
      }
    }
  }

  private static Keys keysOf(ChangeDraft draft, TableVersion source, StoredTable target)
      throws IOException, InterruptedException {
    String path = source.getPath();
    StoredTable ahead = draft.open(path);
    if (!target.isClusteredLike(ahead.spelled())) {
      throw new NotATable(
          "%s isn't clustered as %s is, so its keys can't be erased there"
              .formatted(target.path(), path));
    } else if (target.head().getLineage().getId() != ahead.head().getLineage().getId()
        || source.getLineage().getBranch() != ahead.head().getLineage().getBranch()) {
      throw new NotATable("%s is no longer a version of %s".formatted(target.path(), path));
    }
    return new Keys(
        draft.erasedKeys(ahead),
        ahead.head().getLineage().getErasuresList().hashCode(),
        withKeys(ahead.head().getLineage()));
  }

  /** Unless {@code anyway}, it does nothing if the table has had all the keys erased already. */
  private void commit(
      String target, Source source, Collection<KeptVersion> kept, boolean anyway, Listener listener)
      throws IOException, InterruptedException {
    search = null;
    Optional<JobStatus> submitted =
        statements.submit(
            target, drafts, draft -> plan(draft, target, source, kept, anyway), watcher);
    if (submitted.isPresent()) {
      JobStatus ended = jobs.await(submitted.get(), watcher);
      if (ended.getState() != JobState.COMMITTED) {
        throw new IOException(
            "job %d has not erased from %s: %s"
                .formatted(ended.getJob(), target, ended.getFailure()));
      }
      listener.erased(ended);
    }
  }

  private @Nullable SubmitJob plan(
      ChangeDraft draft, String target, Source source, Collection<KeptVersion> kept, boolean anyway)
      throws IOException, InterruptedException {
    StoredTable table = draft.open(target);
    if (!table.head().getDefinition().hasClusterKey()) {
      throw new NotATable(
          "%s has no CLUSTER BY, so it has no keys to erase. Give it one first: CREATE OR REPLACE TABLE %s CLUSTER BY ... AS FROM %2$s"
              .formatted(target, SqlText.literal(target)));
    }
    ErasedKeys earlier = draft.erasedKeys(table);
    Keys keys = source.open(draft, table);
    TableLineage old = table.head().getLineage();
    if (search == null || search.version != keys.version || search.table != old.getId()) {
      search = search(draft, table, keys, earlier);
    }
    Search found = search;
    if (!found.anyKeys && !anyway) {
      return null;
    }
    Set<Long> erasures = new LinkedHashSet<>(old.getErasuresList());
    if (keys.erasures != null) {
      erasures.addAll(keys.erasures);
    } else if (found.anyKeys) {
      erasures.add(new SecureRandom().nextLong());
    }
    // Those that other writers have added since the search are rewritten unseen.
    Predicate<NamedFile> rewritten =
        file -> found.anyKeys && !found.cleanParts.contains(file.getPath());
    var retired = new BitSet();
    partsOf(table).filter(rewritten).forEach(file -> retired.set(part(file).getNumber()));
    return draft.change(
        table,
        new Compaction.OfErased(retired.stream().boxed().toList()),
        found.anyKeys ? earlier.and(keys.digests) : earlier,
        TableChange.newBuilder()
            .setLineage(
                old.toBuilder()
                    .clearErasures()
                    .addAllErasures(erasures)
                    .clearKept()
                    .addAllKept(kept))
            .addAllRetired(ChunkRuns.runs(retired)),
        rewritten);
  }

  private static Search search(ChangeDraft draft, StoredTable table, Keys keys, ErasedKeys earlier)
      throws IOException, InterruptedException {
    ErasedKeys fresh = keys.digests.without(earlier);
    NavigableSet<Long> hashes = new TreeSet<>();
    if (!keys.digests.equals(ErasedKeys.NONE)) {
      draft.ask(fresh.hashes()).forEach(hash -> hashes.add(Long.valueOf(hash)));
    }
    Predicate<NamedFile> inRange =
        file ->
            !hashes
                .subSet(part(file).getLeastHash(), true, part(file).getGreatestHash(), true)
                .isEmpty();
    var dirty = new BitSet();
    if (partsOf(table).anyMatch(inRange)) {
      draft.showDead(table, inRange);
      draft
          .ask(fresh.partsIn(table.spelled()))
          .forEach(number -> dirty.set(Integer.parseInt(number)));
    }
    return new Search(
        keys.version,
        table.head().getLineage().getId(),
        !hashes.isEmpty(),
        partsOf(table)
            .filter(file -> !dirty.get(part(file).getNumber()))
            .map(NamedFile::getPath)
            .collect(Collectors.toSet()));
  }

  private TableVersion own(ErasureReport report) throws IOException {
    String spelled = Spellings.composed(Paths.tidy(path));
    return report.getVersionsList().stream()
        .filter(each -> Spellings.composed(each.getPath()).equals(spelled))
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "only the owner of %s or an administrator may erase from it, and only while it has all its files"
                        .formatted(path)));
  }

  /** A snapshot goes by its name, or by the path that it is read as. */
  private List<TableVersion> versionsIn(String snapshot, ErasureReport report) throws IOException {
    List<TableVersion> found =
        report.getVersionsList().stream()
            .filter(
                each ->
                    !each.getSnapshot().isEmpty()
                        && (each.getSnapshot().endsWith("@" + snapshot)
                            || each.getSnapshot().equals(snapshot)
                            || each.getPath().equals(snapshot)))
            .toList();
    if (found.isEmpty()) {
      throw new IOException("%s is in no snapshot of yours named %s".formatted(path, snapshot));
    }
    return found;
  }

  private static KeptVersion asKept(TableVersion version) {
    return KeptVersion.newBuilder()
        .setPath(version.getPath())
        .setCommit(version.getCommit())
        .build();
  }

  private static boolean lacks(TableVersion one, TableVersion other) {
    return !Set.copyOf(one.getLineage().getErasuresList())
        .containsAll(withKeys(other.getLineage()));
  }

  /** The erasures that a table can pass on. A snapshot that lacks any other stays listed. */
  private static List<Long> withKeys(TableLineage table) {
    Set<Long> keyless = Set.copyOf(table.getKeylessList());
    return table.getErasuresList().stream().filter(each -> !keyless.contains(each)).toList();
  }

  private static Stream<NamedFile> partsOf(StoredTable table) {
    return table.files().files().stream().filter(file -> file.getManifest().getTable().hasPart());
  }

  private static TablePart part(NamedFile file) {
    return file.getManifest().getTable().getPart();
  }
}
