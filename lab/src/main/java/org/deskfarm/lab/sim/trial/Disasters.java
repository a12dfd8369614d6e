package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.deskfarm.core.quorum.recovery.Survey.Source;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.ListFiles;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StatusRequest;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.lab.pc.ObjectDisk;
import org.deskfarm.lab.sim.VirtualSeatDisk;

/**
 * A seed in which, several times over and amid the usual faults, many PCs lose their logs and
 * copies of the catalogue at once, or are put back to a backup. An administrator then recovers.
 */
final class Disasters {
  private static final int OWNERS = 3;
  private static final long STORM_MILLIS = 12_000;
  private static final long CALM_MILLIS = 10_000;
  private static final long REPAIR_MILLIS = 120_000;

  private record Backup(VirtualSeatDisk seat, ObjectDisk objects) {}

  private final Office office;
  private final RandomGenerator random;
  private final Receipts receipts;
  private final Map<String, Backup> backups = new HashMap<>();

  Disasters(Office office) {
    this.office = office;
    random = office.timeline.random().split();
    receipts = new Receipts(office);
    office.history.letFork();
  }

  void play() {
    office.runFor(CALM_MILLIS);
    var faults = new FaultInjector(office, false);
    for (int rounds = 1 + random.nextInt(3); rounds > 0; rounds--) {
      List<Owner> owners =
          Stream.generate(() -> new Owner(office, receipts)).limit(OWNERS).toList();
      office.runFor(random.nextLong(STORM_MILLIS));
      backUp();
      if (random.nextBoolean()) {
        faults.runFor(random.nextLong(STORM_MILLIS));
      } else {
        office.runFor(random.nextLong(STORM_MILLIS));
      }
      owners.forEach(Owner::vanish);
      strike();
      faults.mend();
      recover();
    }
    requireRoomFreed();
  }

  private void backUp() {
    boolean asFiles = random.nextBoolean();
    for (Pc pc : office.pcs) {
      VirtualSeatDisk seat = asFiles ? pc.seatDisk.fileCopy() : pc.seatDisk.image();
      backups.put(pc.name(), new Backup(seat, pc.disk.image()));
    }
  }

  private void strike() {
    boolean restores = random.nextBoolean();
    double share = random.nextBoolean() ? 1 : 0.75;
    List<Pc> struck = office.pcs.stream().filter(_ -> random.nextDouble() < share).toList();
    office.trace.note(struck, restores ? "are restored" : "lose their logs and copies");
    struck.forEach(Pc::cutPower);
    receipts.excuseUntagged();
    for (Pc pc : struck) {
      Backup backup = requireNonNull(backups.get(pc.name()));
      pc.seatDisk = restores ? backup.seat : new VirtualSeatDisk(office.timeline, false);
      if (random.nextInt(3) == 0 && expendable(pc)) {
        office.trace.note(pc, "does so with its objects too");
        pc.replaceDisk(restores ? backup.objects : new ObjectDisk(random.nextLong()));
      }
    }
  }

  /** Some PCs are off at first, and the command is run again when they are back. */
  private void recover() {
    List<Pc> late = new ArrayList<>();
    boolean anyLate = random.nextBoolean();
    for (Pc pc : office.pcs) {
      if (anyLate && !pc.equals(office.pcs.getFirst()) && random.nextInt(4) == 0) {
        late.add(pc);
        pc.crash();
      } else {
        pc.start();
      }
    }
    office.runFor(random.nextLong(CALM_MILLIS));
    var first = new Rescuer(office);
    Optional<Source> source = first.recover();
    if (source.isPresent()) {
      office.runFor(random.nextLong(CALM_MILLIS));
      first.salvage(false);
    }
    late.forEach(Pc::start);
    office.runFor(CALM_MILLIS);
    var second = new Rescuer(office);
    boolean again = second.recover().isPresent();
    office.awaitNo(REPAIR_MILLIS, () -> absent(second));
    second.salvage(false);
    var told = CopyHead.newBuilder().setPosition(receipts.lastChange()).build();
    receipts.requireKept(
        second.user,
        !again
            && source.filter(from -> from.covers(new Source(from.peer(), told, true))).isPresent());
    office.awaitNo(REPAIR_MILLIS, receipts::unprotected);
  }

  private void requireRoomFreed() {
    var admin = new Rescuer(office);
    admin.salvage(true);
    office.awaitNo(
        REPAIR_MILLIS,
        () -> {
          // A job that outlived its owner may commit at any time.
          var list = StoreRequest.newBuilder().setList(ListFiles.newBuilder().setPath("/"));
          for (Entry entry : ask(admin, list).getListing().getEntriesList()) {
            var remove = Remove.newBuilder().setPath(entry.getPath()).setRecursive(true);
            ask(admin, StoreRequest.newBuilder().setRemove(remove));
          }
          ask(admin, StoreRequest.newBuilder().setEmptyTrash(EmptyTrash.newBuilder().setPath("/")));
          return leftOver();
        });
  }

  /** Job code and unfinished puts take days to expire, so this goes by the catalogue. */
  private Optional<String> leftOver() {
    Books books = office.history.books();
    for (Pc pc : office.pcs) {
      List<String> tags =
          pc.disk
              .tags
              .objects()
              .filter(id -> !books.ofUnfinishedPuts.contains(id))
              .mapToObj(TrialLog::object)
              .toList();
      if (!tags.isEmpty()) {
        return Optional.of(pc + " still has the tags of purged files: " + tags);
      }
      for (long id : pc.disk.objects()) {
        if (!books.holders.containsKey(id) && !books.openLeases.contains(ObjectIds.lease(id))) {
          return Optional.of(pc + " still holds the garbage " + TrialLog.object(id));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> absent(Rescuer admin) {
    var status = Request.newBuilder().setStatus(StatusRequest.getDefaultInstance());
    long present =
        admin.ask(status).getStatus().getPeersList().stream()
            .filter(peer -> peer.getPresence() == Presence.PRESENT)
            .count();
    return present == office.pcs.size()
        ? Optional.empty()
        : Optional.of("only " + present + " PCs are present");
  }

  private boolean expendable(Pc pc) {
    return pc.disk
            .tags
            .objects()
            .filter(receipts::promises)
            .allMatch(id -> office.pcs.stream().filter(any -> Receipts.tagged(any, id)).count() > 1)
        && pc.disk.intact().stream()
            .filter(office.contents::precious)
            .allMatch(
                id ->
                    office.contents.holders(id).stream()
                        .filter(other -> !other.equals(pc) && !office.dropsStreams(other.name()))
                        .anyMatch(other -> Receipts.tagged(other, id) || !Receipts.tagged(pc, id)));
  }

  private static StoreReply ask(Rescuer admin, StoreRequest.Builder request) {
    return admin.ask(Request.newBuilder().setStore(request)).getStore();
  }
}
