package org.deskfarm.lab.sim.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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
  private final List<Cut> cuts = new ArrayList<>();
  private boolean foul;
  private long changedAt;

  Wiring(Office office) {
    this.office = office;
    office.network.reachability(
        (from, to) -> reaches(from.identity().name(), to.identity().name()));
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

  void mend() {
    List.copyOf(cuts).forEach(this::heal);
    weather(VirtualNetwork.Weather.FAIR);
  }

  /** For how long every message has been arriving promptly. */
  long soundMillis() {
    return foul || !cuts.isEmpty() ? 0 : office.now() - changedAt;
  }

  private void changed(Object... words) {
    changedAt = office.now();
    office.trace.note(words);
  }
}
