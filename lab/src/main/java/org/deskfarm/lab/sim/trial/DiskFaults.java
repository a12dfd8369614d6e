package org.deskfarm.lab.sim.trial;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.deskfarm.format.wire.Winner;
import org.deskfarm.lab.pc.ObjectDisk;
import org.deskfarm.lab.sim.VirtualSeatDisk;

/**
 * The faults that destroy data. They stay within what is promised: none takes the last copy of a
 * file's chunk, one seat's log is lost at a time, and an old copy of one only appears while the
 * other seats are at work.
 */
final class DiskFaults {
  /** Long enough for restarted seats to be replaced. */
  private static final long CALM_MILLIS = 6_000;

  private record Backup(VirtualSeatDisk seat, ObjectDisk objects) {}

  private final Office office;
  private final RandomGenerator random;
  private final Runnable mend;
  private final Map<String, Backup> backups = new HashMap<>();
  private int clones;

  /** {@code mend} ends all other faults. */
  DiskFaults(Office office, RandomGenerator random, Runnable mend) {
    this.office = office;
    this.random = random;
    this.mend = mend;
  }

  void rot(Pc pc) {
    for (long object : pc.disk.intact()) {
      if (random.nextInt(8) == 0 && expendable(pc, object)) {
        office.trace.note("the copy of", TrialLog.object(object), "on", pc, "rots");
        office.contents.rot(pc, object);
      }
    }
  }

  void destroyMapOutput() {
    for (long job : office.ledger.runningJobs()) {
      List<Winner> maps =
          office.history.books().winners(job).stream()
              .filter(w -> w.getOutput().getRunsCount() > 0)
              .toList();
      if (!maps.isEmpty() && random.nextBoolean()) {
        Books.objects(maps.get(random.nextInt(maps.size())))
            .forEach(office.contents::destroyEverywhere);
      }
    }
  }

  void backUp(Pc pc) {
    backups.put(pc.name(), new Backup(pc.seatDisk.image(), pc.disk.image()));
  }

  /** Wipes, restores or clones the PC's objects, and at times its seat's log with them. */
  void replace(Pc pc) {
    boolean whole = random.nextBoolean();
    if (whole) {
      mend.run();
      office.runFor(CALM_MILLIS);
    }
    if (!pc.up() || !expendable(pc)) {
      return;
    }
    Backup backup = backups.get(pc.name());
    if (whole && random.nextInt(3) == 0) {
      duplicate(pc);
      office.runFor(CALM_MILLIS);
    } else if (backup != null && random.nextBoolean()) {
      swap(
          pc,
          "is restored from a backup",
          whole ? backup.seat.image() : pc.seatDisk,
          backup.objects.image());
      office.runFor(whole ? CALM_MILLIS : 0);
    } else if (whole && random.nextInt(3) == 0) {
      VirtualSeatDisk damaged = pc.seatDisk.image();
      damaged.damage();
      swap(pc, "is damaged", damaged, pc.disk);
    } else {
      var empty = new VirtualSeatDisk(office.timeline, false);
      swap(pc, "is wiped", whole ? empty : pc.seatDisk, new ObjectDisk(random.nextLong()));
    }
  }

  private void swap(Pc pc, String how, VirtualSeatDisk seat, ObjectDisk objects) {
    pc.cutPower();
    office.trace.note(pc, how, seat.equals(pc.seatDisk) ? "but for its seat" : "with its seat");
    pc.seatDisk = seat;
    pc.replaceDisk(objects);
    pc.start();
  }

  /** Two PCs run from copies of one disk, one is restarted at times, and then one is scrapped. */
  private void duplicate(Pc original) {
    office.trace.note(original, "is cloned");
    var clone = new Pc(office, original.info, original.seatDisk.image(), original.disk.image());
    clone.moveTo("clone-host" + clones++);
    office.pcs.add(clone);
    clone.start();
    office.runFor(random.nextLong(4_000));
    if (random.nextBoolean()) {
      original.crash();
      office.runFor(random.nextLong(2_000));
      original.start();
      office.runFor(CALM_MILLIS);
    }
    Pc scrapped = random.nextBoolean() || original.equals(office.pcs.getFirst()) ? clone : original;
    scrapped.crash();
    scrapped.disk.intact().forEach(office.contents::destroyed);
    if (scrapped.equals(original)) {
      // The clone takes the original's place in the office, as faults and checks know it.
      clone.crash();
      original.info = clone.info;
      original.seatDisk = clone.seatDisk;
      original.disk = clone.disk;
      original.start();
    }
    office.pcs.remove(clone);
  }

  private boolean expendable(Pc pc) {
    return pc.disk.intact().stream().allMatch(id -> expendable(pc, id));
  }

  private boolean expendable(Pc pc, long object) {
    return !office.contents.precious(object)
        || office.contents.holders(object).stream()
            .anyMatch(other -> !other.equals(pc) && !office.dropsStreams(other.name()));
  }
}
