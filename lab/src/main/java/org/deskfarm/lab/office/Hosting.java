package org.deskfarm.lab.office;

/**
 * How a benchmark's rented machines differ from desktops. Only a night at full size feels it.
 *
 * @param peersPerMachine so many pool their cores and their disks' speed
 * @param readBytesPerSecond for each peer, if reads are limited apart from writes; otherwise 0
 */
public record Hosting(int peersPerMachine, long readBytesPerSecond) {
  public static final Hosting DESKTOPS = new Hosting(1, 0);

  public boolean readsApart() {
    return readBytesPerSecond > 0;
  }
}
