package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.CodeFact;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.StoreFact;
import org.jspecify.annotations.Nullable;

/** Job code, named by its owner and its hash. It is in no listing, and goes when it is unused. */
final class CodeShelf {
  static final String FOLDER = "/.code";
  static final long KEPT_MILLIS = Duration.ofDays(7).toMillis();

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
   * leader has found it {@code scarce}.
   */
  void checkVacant(String path, Identity user, boolean scarce) {
    String own = Paths.tidy(FOLDER + "/" + user.name());
    if (!path.startsWith(Paths.prefix(own))) {
      throw new Refused(FORBIDDEN, "the job code of " + user.name() + " belongs under " + own);
    }
    CodeFact file = find(path);
    if (file != null
        && !scarce
        && file.getManifest().getChunksList().stream()
            .allMatch(chunk -> table.copies(chunk.getObject().getId()) > 0)) {
      // A submit will follow, so the code must not expire in between.
      use(path);
      throw new Refused(EXISTS, path + " exists already");
    }
  }

  LongStream objects(String path) {
    CodeFact file = find(path);
    return file == null
        ? LongStream.empty()
        : file.getManifest().getChunksList().stream().mapToLong(chunk -> chunk.getObject().getId());
  }

  void add(String path, Manifest manifest) {
    var file = CodeFact.newBuilder().setPath(path).setManifest(manifest).setUsed(clock.elapsed);
    CodeFact old = find(path);
    keep(file.build());
    if (old != null) {
      holdings.release(old.getManifest());
    }
  }

  Manifest use(String path) {
    CodeFact file = find(path);
    if (file == null) {
      throw new Refused(NOT_FOUND, "the job code " + path + " isn't in the store; submit again");
    }
    keep(file.toBuilder().setUsed(clock.elapsed).build());
    return file.getManifest();
  }

  void expire() {
    for (CodeFact file : all()) {
      if (clock.elapsed - file.getUsed() >= KEPT_MILLIS) {
        files.remove(file.getPath());
        holdings.release(file.getManifest());
      }
    }
  }

  void save(Snapshot.Writer out) {
    all().forEach(file -> out.add(StoreFact.newBuilder().setCode(file)));
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.CODE)) {
      keep(in.next().getCode());
    }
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
