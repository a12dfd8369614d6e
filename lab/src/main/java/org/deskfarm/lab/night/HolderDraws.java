package org.deskfarm.lab.night;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.format.Replication;
import org.deskfarm.lab.office.Evening;
import org.deskfarm.lab.office.Hardware;

/**
 * Draws the numbers of the PCs that hold an object. Each chunk takes after one of the office
 * model's few large ones: it has as many copies, on PCs of the same zones that are there or away at
 * the same times.
 */
final class HolderDraws {
  private static final int DRAWS = 8;

  /** A rarer kind has one or two PCs in a sample of the office, which say little of its disks. */
  private static final int PCS_PER_RARE_ONE = 100;

  private record Kind(int zone, boolean stores, boolean present, boolean presentLater) {}

  private final Hardware hardware;
  private final List<IntList> models;
  private final RandomGenerator random;
  private final IntList desktops = new IntArrayList();
  private final List<IntList> alike = new ArrayList<>();
  private final List<IntList> desktopsByZone;
  private int parityTurns;

  /** The job starts at {@code startMillis} of the evening. */
  HolderDraws(Hardware hardware, Evening evening, long startMillis, RandomGenerator random) {
    this.hardware = hardware;
    this.random = random;
    models = evening.holders();
    BitSet present = evening.presentAt(startMillis);
    BitSet later = evening.presentAt(startMillis + Evening.HORIZON_MILLIS);
    Map<Kind, IntList> kinds = new HashMap<>();
    IntFunction<Kind> kindOf =
        pc -> new Kind(hardware.zoneOf(pc), hardware.stores(pc), present.get(pc), later.get(pc));
    Map<Kind, Long> counts =
        IntStream.range(0, hardware.peers())
            .mapToObj(kindOf)
            .collect(Collectors.groupingBy(kind -> kind, Collectors.counting()));
    for (int pc = 0; pc < hardware.peers(); pc++) {
      Kind kind = kindOf.apply(pc);
      if (counts.getOrDefault(kind, 0L) * PCS_PER_RARE_ONE < hardware.peers()) {
        kind = new Kind(kind.zone, kind.stores, kind.present, kind.present);
      }
      alike.add(kinds.computeIfAbsent(kind, _ -> new IntArrayList()));
      alike.getLast().add(pc);
      if (kind.stores) {
        desktops.add(pc);
      }
    }
    desktopsByZone =
        IntStream.range(0, hardware.premises().zones())
            .<IntList>mapToObj(
                zone ->
                    IntArrayList.toList(
                        desktops.intStream().filter(pc -> hardware.zoneOf(pc) == zone)))
            .filter(some -> !some.isEmpty())
            .toList();
  }

  IntList ofChunk() {
    IntList holders = new IntArrayList();
    for (int model : models.get(random.nextInt(models.size()))) {
      for (int draw = 0, before = holders.size();
          draw < DRAWS && holders.size() == before;
          draw++) {
        addIfNew(holders, any(alike.get(model)));
      }
    }
    while (holders.size() < Replication.COPIES) {
      addIfNew(holders, any(desktops));
    }
    return holders;
  }

  /** With this PC in place of one in its zone, if there is one. */
  IntList ofChunkOn(int holder) {
    IntList holders = ofChunk();
    if (!holders.contains(holder)) {
      int replaced =
          holders
              .intStream()
              .filter(pc -> hardware.zoneOf(pc) == hardware.zoneOf(holder))
              .findFirst()
              .orElse(holders.getInt(0));
      holders.set(holders.indexOf(replaced), holder);
    }
    return holders;
  }

  /** The zones take turns, as the store has them do within a group. */
  int ofParity() {
    return any(desktopsByZone.get(parityTurns++ % desktopsByZone.size()));
  }

  private static void addIfNew(IntList holders, int pc) {
    if (!holders.contains(pc)) {
      holders.add(pc);
    }
  }

  private int any(IntList choices) {
    return choices.getInt(random.nextInt(choices.size()));
  }
}
