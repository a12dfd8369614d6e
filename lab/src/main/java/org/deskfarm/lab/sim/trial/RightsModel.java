package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.format.wire.GroupChange;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.RecordedRead;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.RightsChange;

/**
 * What the {@link Colleague} may read, now and after each earlier record, and what the log says was
 * read.
 */
final class RightsModel {
  private final Office office;
  private final NamespaceModel names;
  private final NavigableMap<Integer, List<String>> readable = new TreeMap<>(Map.of(0, List.of()));

  /** By user and path, the length of the log when it last recorded such a read. */
  private final Map<List<String>, Integer> lastRecorded = new HashMap<>();

  private String ownerOfDeed = User.NAME;
  private boolean inGroup;

  RightsModel(Office office, NamespaceModel names) {
    this.office = office;
    this.names = names;
  }

  /** To be called once the names have followed the record. */
  void follow(LogRecord record, Reply reply) {
    for (RecordedRead read : record.getReads().getReadsList()) {
      lastRecorded.put(List.of(read.getWho(), read.getPath()), office.history.length());
    }
    if (record.getStore().hasChangeRights()) {
      change(record.getStore().getChangeRights(), record, reply);
    } else if (record.getAccess().hasChangeGroup() && !reply.hasRefusal()) {
      GroupChange change = record.getAccess().getChangeGroup();
      inGroup = !change.getRemove();
      if (change.getGroup().getMembersCount() == 0) {
        names.unshareAll("@" + Colleague.GROUP);
      }
    }
    List<String> now = names.all().stream().filter(this::mayRead).toList();
    if (!now.equals(readable.lastEntry().getValue())) {
      readable.put(office.history.length(), now);
    }
  }

  /** Whether the colleague could, or could not, at some moment since the log had that length. */
  boolean couldReadSince(int length, String name, boolean could) {
    return readable.tailMap(requireNonNull(readable.floorKey(length)), true).values().stream()
        .anyMatch(then -> then.contains(name) == could);
  }

  boolean recordedSince(int length, String user, String name) {
    return lastRecorded.getOrDefault(List.of(user, name), 0) > length;
  }

  private boolean mayRead(String name) {
    Set<String> principals = names.sharedWith(name);
    return principals.contains("*")
        || principals.contains(Colleague.NAME)
        || (inGroup && principals.contains("@" + Colleague.GROUP));
  }

  private void change(RightsChange change, LogRecord record, Reply reply) {
    String name = change.getPath();
    String owner = name.equals(Colleague.DEED) ? ownerOfDeed : User.NAME;
    Set<String> principals = names.sharedWith(name);
    boolean wouldMislead =
        change.getKind() == RightsChange.Kind.UNSHARE
            && !principals.contains(change.getName())
            && (change.getName().equals(Colleague.NAME) ? mayRead(name) : principals.contains("*"));
    boolean allowed =
        names.exists(name)
            && (record.getAdmin() || record.getUser().equals(owner))
            && !wouldMislead;
    office.trace.require(
        allowed != reply.hasRefusal(),
        "the model of rights disagrees with the answer",
        reply,
        "to",
        change);
    if (allowed) {
      switch (change.getKind()) {
        case SHARE -> principals.add(change.getName());
        case UNSHARE -> names.unshare(name, change.getName());
        default -> ownerOfDeed = change.getName();
      }
    }
  }
}
