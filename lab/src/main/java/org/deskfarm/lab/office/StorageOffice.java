package org.deskfarm.lab.office;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.lab.local.Trace;
import org.deskfarm.lab.sim.Timeline;

/** The modelled PCs, cables and coordinator, and the truth that the leader is checked against. */
final class StorageOffice {
  final Timeline timeline;
  final ModelCoordinator coordinator;
  final Cabling cabling;
  final List<StoragePc> desks = new ArrayList<>();

  /** How many disks really have each object. */
  final Long2IntOpenHashMap copies = new Long2IntOpenHashMap();

  /** Who has come and gone since the model began, apart from being woken. */
  final List<Evening.Change> changes = new ArrayList<>();

  /** When each PC began to be off and within call, and ceased to. */
  final List<Evening.Change> dozes = new ArrayList<>();

  /** Otherwise the PCs only come and go, and the store never hears of them. */
  boolean joinsLeader = true;

  int present;
  int violations;

  /** Bytes read so far to copy objects, to build parity, and by jobs to rebuild chunks. */
  long copyBytes;

  long parityBytes;
  long rebuildBytes;

  StorageOffice(Scenario scenario) {
    timeline = new Timeline(scenario.seed());
    cabling = new Cabling(timeline, scenario.hardware());
    coordinator = new ModelCoordinator(timeline, scenario);
    for (int number = 0; number < scenario.hardware().peers(); number++) {
      desks.add(new StoragePc(this, scenario.hardware(), number));
    }
  }

  /** Everyone arrives, and from then on follows the scenario's routine. */
  void open(Scenario scenario) {
    desks.forEach(StoragePc::arrive);
    new Absences(timeline, scenario, desks).start(scenario.trace());
  }

  Evening evening(int day, List<IntList> holders) {
    return new Evening(day, holders, asOf(day, changes), asOf(day, dozes));
  }

  private static List<Evening.Change> asOf(int day, List<Evening.Change> changes) {
    return changes.stream()
        .map(each -> new Evening.Change(each.millis() - day * Clock.DAY, each.pc(), each.event()))
        .toList();
  }

  void noteChange(StoragePc desk, Trace.Event event) {
    changes.add(new Evening.Change(timeline.millis(), desk.number, event));
  }

  /** For each of these objects, the numbers of the PCs that have it, present or not. */
  List<IntList> holders(List<ObjectRef> objects) {
    Map<Long, IntList> holders = new LinkedHashMap<>();
    objects.forEach(object -> holders.put(object.getId(), new IntArrayList()));
    for (StoragePc desk : desks) {
      desk.objects().stream()
          .map(holders::get)
          .filter(Objects::nonNull)
          .forEach(list -> list.add(desk.number));
    }
    return List.copyOf(holders.values());
  }

  StoragePc desk(String name) {
    return desks.get(Integer.parseInt(name));
  }

  /** A PC that the leader says has this object. It is a violation if it hasn't. */
  StoragePc holder(String name, long object) {
    StoragePc desk = desk(name);
    if (desk.present() && !desk.holds(object)) {
      violations++;
    }
    return desk;
  }

  List<StoragePc> sources(Recipe recipe) {
    return recipe.getTermsList().stream()
        .map(term -> holder(term.getHolders(0).getName(), term.getObject().getId()))
        .toList();
  }

  /** One of the PCs that are present; if none is, any PC. */
  StoragePc anyDesk() {
    StoragePc desk;
    do {
      desk = desks.get(timeline.random().nextInt(desks.size()));
    } while (!desk.present() && present > 0);
    return desk;
  }

  long backgroundBytes() {
    return copyBytes + parityBytes + rebuildBytes;
  }

  void count(boolean parity, long bytes) {
    if (parity) {
      parityBytes += bytes;
    } else {
      copyBytes += bytes;
    }
  }
}
