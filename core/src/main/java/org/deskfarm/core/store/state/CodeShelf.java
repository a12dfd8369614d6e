package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CodeFact;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.StoreFact;
import org.jspecify.annotations.Nullable;

/**
 * Job code, named by its owner and its hash. It is in no listing, and goes when it is unused, or
 * with a stored file that it was copied from.
 */
public final class CodeShelf {
  static final String FOLDER = "/.code";
  static final long KEPT_MILLIS = Duration.ofDays(7).toMillis();

  /** A client that has stored code submits its job within this time, or has gone. */
  private static final long AWAITED_MILLIS = Duration.ofHours(1).toMillis();

  final UsageLedger usage = new UsageLedger(null);

  private final StoreClock clock;
  private final ObjectTable table;
  private final ObjectLifecycle holdings;
  private final Map<String, Checksummed> files = new TreeMap<>();

  CodeShelf(StoreClock clock, ObjectTable table, ObjectLifecycle holdings) {
    this.clock = clock;
    this.table = table;
    this.holdings = holdings;
  }

  /**
   * Refuses unless the code has to be put: it isn't here, or has lost every copy of a chunk, or the
   * leader has found it scarce, and so asks to replace it.
   */
  void checkVacant(BeginPut put, Identity user) {
    String path = put.getPath();
    requireOwn(path, user);
    CodeFact file = find(path);
    if (file != null
        && !put.getReplace()
        && file.getManifest().getChunksList().stream()
            .allMatch(chunk -> table.copies(chunk.getObject().getId()) > 0)) {
      // A submit will follow, so the code must not expire in between.
      keep(usedBy(put, file).build());
      throw new Refused(EXISTS, path + " exists already");
    }
  }

  /** Nobody may store or ship another's code, which may hold private files. */
  public static void requireOwn(String path, Identity user) {
    String own = Paths.tidy(FOLDER + "/" + user.name());
    if (!path.startsWith(Paths.prefix(own))) {
      throw new Refused(FORBIDDEN, "the job code of " + user.name() + " belongs under " + own);
    }
  }

  public LongStream objects(String path) {
    CodeFact file = find(path);
    return file == null
        ? LongStream.empty()
        : file.getManifest().getChunksList().stream().mapToLong(chunk -> chunk.getObject().getId());
  }

  void add(BeginPut put, Manifest manifest) {
    CodeFact old = find(put.getPath());
    keep(
        usedBy(put, old == null ? CodeFact.getDefaultInstance() : old)
            .setManifest(manifest)
            .build());
    count(put.getPath(), manifest, true);
    if (old != null) {
      release(old);
    }
  }

  Manifest use(String path) {
    CodeFact file = find(path);
    if (file == null) {
      throw new Refused(NOT_FOUND, "the job code " + path + " isn't in the store; submit again");
    }
    keep(file.toBuilder().setUsed(clock.elapsed).clearAwaited().build());
    return file.getManifest();
  }

  void expire() {
    forget(file -> clock.elapsed - file.getUsed() >= KEPT_MILLIS);
  }

  /**
   * By path, what each piece of a user's code takes that no job needs, but for so many pins on each
   * object.
   */
  public Map<String, Usage> idle(String user, LongToIntFunction spared) {
    Map<String, Usage> idle = new TreeMap<>();
    all().stream()
        .filter(file -> userOf(file.getPath()).equals(user) && isIdle(file, spared))
        .forEach(file -> idle.put(file.getPath(), Usage.of(file.getManifest().getChunksList())));
    return idle;
  }

  void dropIfIdle(String path) {
    forget(file -> file.getPath().equals(path) && isIdle(file, _ -> 0));
  }

  private boolean isIdle(CodeFact file, LongToIntFunction spared) {
    return (!file.getAwaited() || clock.elapsed - file.getUsed() >= AWAITED_MILLIS)
        && objects(file.getPath())
            .allMatch(
                object -> table.holds(object) == 1 + ObjectTable.PIN * spared.applyAsInt(object));
  }

  private static String userOf(String path) {
    return Paths.names(path).get(1);
  }

  /** Every file's {@code copied_from}. */
  LongSet sources() {
    var sources = new LongOpenHashSet();
    all().forEach(file -> sources.addAll(file.getCopiedFromList()));
    return sources;
  }

  void forget(Predicate<CodeFact> unwanted) {
    for (CodeFact file : all()) {
      if (unwanted.test(file)) {
        files.remove(file.getPath());
        release(file);
      }
    }
  }

  void save(Snapshot.Writer out) {
    all().forEach(file -> out.add(StoreFact.newBuilder().setCode(file)));
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.CODE)) {
      CodeFact file = in.next().getCode();
      keep(file);
      count(file.getPath(), file.getManifest(), true);
    }
  }

  /** Equal bytes may have been copied from several files. */
  private CodeFact.Builder usedBy(BeginPut put, CodeFact file) {
    var sources = new TreeSet<>(file.getCopiedFromList());
    sources.addAll(put.getCopiedFromList());
    return file.toBuilder()
        .setPath(put.getPath())
        .setUsed(clock.elapsed)
        .setAwaited(true)
        .setSourcesKnown(true)
        .clearCopiedFrom()
        .addAllCopiedFrom(sources);
  }

  private void release(CodeFact file) {
    holdings.release(file.getManifest());
    count(file.getPath(), file.getManifest(), false);
  }

  private void count(String path, Manifest file, boolean adds) {
    String user = userOf(path);
    usage.charge(user, Usage.of(file.getChunksList()), adds);
  }

  private void keep(CodeFact file) {
    files.put(file.getPath(), new Checksummed(file.toByteString()));
  }

  private @Nullable CodeFact find(String path) {
    Checksummed file = files.get(path);
    return file == null ? null : file.parse(CodeFact.parser());
  }

  private List<CodeFact> all() {
    return files.values().stream().map(file -> file.parse(CodeFact.parser())).toList();
  }
}
