package org.deskfarm.lab.office;

/**
 * The PCs and their network: two equal floors of 48-port switches.
 *
 * @param diskBytes what each PC has to spare
 */
public record Hardware(
    int peers,
    Processor processor,
    long diskBytes,
    long diskBytesPerSecond,
    long portBitsPerSecond,
    long trunkBitsPerSecond) {
  /** Measured: the share of a full link that is not headers. */
  static final double PAYLOAD = 0.95;

  static final int PORTS_PER_SWITCH = 48;
  private static final int PORTS_PER_UPLINK = 10;

  /** How fast one PC can fetch to its disk. */
  double intakeBytesPerSecond() {
    return Math.min((double) diskBytesPerSecond, PAYLOAD * portBitsPerSecond / Byte.SIZE);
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
    return PAYLOAD
        * (switches() == 2 ? ports : Math.min(ports, switches() * uplinkBytesPerSecond()));
  }
}
