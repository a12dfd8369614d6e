package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.deskfarm.lab.sim.VirtualNetwork;

/** The state of the office's network: its cuts and its weather. */
final class Wiring {
  /** Nothing from {@code others} reaches {@code side}, nor the other way unless it is one-way. */
  record Cut(Set<String> side, Set<String> others, boolean oneWay) {
    boolean blocks(String from, String to) {
      return others.contains(from) && side.contains(to);
    }
  }

  private final Office office;
  private final Map<VirtualNetwork.Port, String> desks = new HashMap<>();
  private final List<Cut> cuts = new ArrayList<>();
  private final Set<String> firewalled = new HashSet<>();
  private boolean foul;
  private long changedAt;

  Wiring(Office office) {
    this.office = office;
    office.network.reachability(
        (from, to) ->
            cuts.isEmpty()
                || reaches(requireNonNull(desks.get(from)), requireNonNull(desks.get(to))));
  }

  /** Cuts go by desk: a peer's is its name, and each client has one of its own. */
  void plugIn(VirtualNetwork.Port port, String desk) {
    desks.put(port, desk);
    port.blockInbound(firewalled.contains(desk));
  }

  List<String> desks() {
    return desks.values().stream().distinct().sorted().toList();
  }

  boolean reaches(String from, String to) {
    for (Cut cut : cuts) {
      if (cut.blocks(from, to) || (!cut.oneWay && cut.blocks(to, from))) {
        return false;
      }
    }
    return true;
  }

  void cut(Cut cut) {
    cuts.add(cut);
    changed("network:", cut);
  }

  /** These PCs then reach only each other. */
  Cut cutOff(List<Pc> pcs) {
    Set<String> side = new TreeSet<>(pcs.stream().map(Pc::name).toList());
    Set<String> others = new TreeSet<>(desks());
    others.removeAll(side);
    var cut = new Cut(side, others, false);
    cut(cut);
    return cut;
  }

  void heal(Cut cut) {
    if (cuts.remove(cut)) {
      changed("network: healed", cut);
    }
  }

  void weather(VirtualNetwork.Weather weather) {
    if (foul || !weather.equals(VirtualNetwork.Weather.FAIR)) {
      foul = !weather.equals(VirtualNetwork.Weather.FAIR);
      office.network.weather(weather);
      changed("network:", weather);
    }
  }

  /** A half-open desk: its old connections and its own calls work, but nobody can call it. */
  void blockInbound(String desk, boolean blocked) {
    if (blocked ? firewalled.add(desk) : firewalled.remove(desk)) {
      desks.forEach((port, at) -> port.blockInbound(firewalled.contains(at)));
      changed(desk, blocked ? "takes no new connections" : "takes connections again");
    }
  }

  void mend() {
    List.copyOf(cuts).forEach(this::heal);
    weather(VirtualNetwork.Weather.FAIR);
  }

  /** For how long every message has been arriving promptly. */
  long soundMillis() {
    return foul || !cuts.isEmpty() || !firewalled.isEmpty() ? 0 : office.now() - changedAt;
  }

  private void changed(Object... words) {
    changedAt = office.now();
    office.trace.note(words);
  }
}
