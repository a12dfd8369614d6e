package org.deskfarm.lab.office;

/**
 * The PCs and their network: two equal floors of 48-port switches.
 *
 * @param cores what each PC gives to jobs; less than one where peers share a machine
 * @param diskBytes what each PC has to spare
 */
public record Hardware(
    int peers,
    double cores,
    long diskBytes,
    long diskBytesPerSecond,
    long portBitsPerSecond,
    long trunkBitsPerSecond) {
  static final int PORTS_PER_SWITCH = 48;
  private static final int PORTS_PER_UPLINK = 10;

  int slots() {
    return (int) Math.ceil(cores);
  }

  int switches() {
    return 2 * Math.ceilDiv(peers, 2 * PORTS_PER_SWITCH);
  }

  double uplinkBytesPerSecond() {
    return (double) PORTS_PER_UPLINK * portBitsPerSecond / Byte.SIZE;
  }

  double trunkBytesPerSecond() {
    return (double) trunkBitsPerSecond / Byte.SIZE;
  }

  /** What this many PCs can send to each other, the trunk aside. */
  double networkBytesPerSecond(int present) {
    double ports = (double) present * portBitsPerSecond / Byte.SIZE;
    return switches() == 2 ? ports : Math.min(ports, switches() * uplinkBytesPerSecond());
  }
}
