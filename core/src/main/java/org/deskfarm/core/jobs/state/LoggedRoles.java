package org.deskfarm.core.jobs.state;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.format.wire.DepotRole;
import org.deskfarm.format.wire.FloorRoles;
import org.deskfarm.format.wire.HomeRole;
import org.deskfarm.format.wire.ShuffleRoles;

/** A job's depots, writers and homes, as its leaders have chosen them. */
public final class LoggedRoles {
  private static final class Floor {
    final FloorRoles.Builder rest = FloorRoles.newBuilder();
    final NavigableMap<Integer, DepotRole> depots = new TreeMap<>();
  }

  private final Map<String, Floor> floors = new LinkedHashMap<>();
  private final Map<String, HomeRole> homes = new LinkedHashMap<>();

  void apply(ShuffleRoles changes) {
    for (FloorRoles change : changes.getFloorsList()) {
      Floor floor = floors.computeIfAbsent(change.getFloor(), _ -> new Floor());
      floor.rest.setFloor(change.getFloor()).setPlaces(change.getPlaces());
      floor.rest.addAllWriters(change.getWritersList());
      change.getDepotsList().forEach(depot -> floor.depots.put(depot.getPlace(), depot));
      floor.depots.tailMap(change.getPlaces(), true).clear();
    }
    for (HomeRole home : changes.getHomesList()) {
      homes.compute(home.getPeer(), (_, _) -> home.getRangesCount() == 0 ? null : home);
    }
  }

  public List<FloorRoles> floors() {
    return floors.values().stream()
        .map(floor -> floor.rest.clone().addAllDepots(floor.depots.values()).build())
        .toList();
  }

  public Collection<HomeRole> homes() {
    return homes.values();
  }

  public boolean isHome(String peer) {
    return homes.containsKey(peer);
  }

  ShuffleRoles image() {
    return ShuffleRoles.newBuilder().addAllFloors(floors()).addAllHomes(homes()).build();
  }
}
