package org.deskfarm.lab.night;

import org.deskfarm.lab.pc.Station;
import org.deskfarm.lab.pc.World;
import org.jspecify.annotations.Nullable;

/** A transfer as one flow, which shares cores, disks and links with all others. */
final class FlowRoute implements World.Route {
  private final Site site;
  private final Station owner;
  private final ResourceDemand demand = new ResourceDemand();
  private Flows.@Nullable Flow flow;

  FlowRoute(Site site, Station owner) {
    this.site = site;
    this.owner = owner;
  }

  @Override
  public void send(Station from, Station to, long bytes) {
    site.carry(demand, NightPc.of(from), NightPc.of(to), (double) bytes);
  }

  @Override
  public void calls(Station from, Station to) {
    NightPc.of(from).call(demand, to);
  }

  @Override
  public void readDisk(Station at, long bytes) {
    demand.add(NightPc.of(at).reads, (double) bytes);
  }

  @Override
  public void writeDisk(Station at, long bytes) {
    demand.add(NightPc.of(at).drive, (double) bytes);
  }

  @Override
  public void start(long leastMillis, Runnable arrived) {
    flow = site.run(owner, demand.lasting(leastMillis / 1_000.0), arrived);
  }

  @Override
  public double progress() {
    return flow == null ? 0 : flow.progress();
  }

  @Override
  public void cancel() {
    if (flow != null) {
      flow.cancel();
    }
  }
}
