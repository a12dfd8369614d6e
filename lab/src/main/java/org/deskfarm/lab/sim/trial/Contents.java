package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Purpose;

/** The truth about objects: which records each one holds, and where its copies really are. */
final class Contents {
  /** Records are few, so each weighs a lot. */
  static final int RECORD_BYTES = 200_000;

  /** A numbered record, with the key that a map gave it and its section in that map's output. */
  record Row(int key, long record, int section) {}

  /** {@code job} wrote the object, or 0 for a put. */
  private record Content(long job, Purpose purpose, List<Row> rows) {}

  private final Office office;
  private final Map<Long, Content> contents = new LinkedHashMap<>();
  private final Map<Long, Integer> destroyed = new HashMap<>();
  private final Map<Long, Set<String>> taggedOn = new HashMap<>();

  Contents(Office office) {
    this.office = office;
  }

  ObjectRef create(long id, long job, Purpose purpose, List<Row> rows) {
    boolean fresh = contents.put(id, new Content(job, purpose, rows)) == null;
    office.trace.require(fresh, "the id", TrialLog.object(id), "was used twice");
    return ObjectRef.newBuilder()
        .setId(id)
        .setSize(100 + (long) RECORD_BYTES * rows.size())
        .build();
  }

  List<Row> rows(long object) {
    return requireNonNull(contents.get(object)).rows;
  }

  /** The numbers of the records in these objects, sorted, with any repeats. */
  List<Long> records(List<Long> objects) {
    return objects.stream().flatMap(id -> rows(id).stream()).map(Row::record).sorted().toList();
  }

  /** The job that wrote the object, or 0. */
  long job(long object) {
    Content content = contents.get(object);
    return content == null ? 0 : content.job;
  }

  /** Whether nothing could make it again: it is neither parity nor a map's output. */
  boolean precious(long object) {
    Content content = contents.get(object);
    return content != null && content.purpose != Purpose.MAP_OUTPUT;
  }

  List<Pc> holders(long object) {
    return office.pcs.stream().filter(pc -> pc.disk.holdsIntact(object)).toList();
  }

  /** Intact copies, running or not. A PC and its clone count as one. */
  int copies(long object) {
    return (int) holders(object).stream().map(Pc::name).distinct().count();
  }

  void tagged(long object, String pc) {
    taggedOn.computeIfAbsent(object, _ -> new HashSet<>()).add(pc);
  }

  /** How many PCs have ever synced a tag for it. */
  int tags(long object) {
    return taggedOn.getOrDefault(object, Set.of()).size();
  }

  /** A fault has taken one copy. */
  void destroyed(long object) {
    destroyed.merge(object, 1, Integer::sum);
  }

  /** Whether a fault has ever taken a copy. */
  boolean harmed(long object) {
    return destroyed.containsKey(object);
  }

  /** Whether it has three copies, or would have but for faults. */
  boolean safe(long object) {
    return copies(object) + destroyed.getOrDefault(object, 0) >= 3;
  }

  /** Destroys every copy, as if each had rotted and its holder had not yet noticed. */
  void destroyEverywhere(long object) {
    office.trace.note("every copy of", TrialLog.object(object), "rots");
    holders(object).forEach(pc -> rot(pc, object));
  }

  void rot(Pc pc, long object) {
    pc.disk.rot(object);
    destroyed(object);
  }
}
