package org.deskfarm.lab.office;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.PeerInfo;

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
  public static final double PAYLOAD = 0.95;

  static final int PORTS_PER_SWITCH = 48;
  private static final int PORTS_PER_UPLINK = 10;

  /** How fast one PC can fetch to its disk. */
  double intakeBytesPerSecond() {
    return Math.min((double) diskBytesPerSecond, portBytesPerSecond());
  }

  /** Of payload. */
  public double portBytesPerSecond() {
    return PAYLOAD * portBitsPerSecond / Byte.SIZE;
  }

  public static int floorOf(int pc) {
    return pc % 2;
  }

  public static int switchOf(int pc) {
    return pc / 2 / PORTS_PER_SWITCH * 2 + floorOf(pc);
  }

  /** What the PC with this number says of itself. */
  public PeerInfo describe(int pc) {
    String name = Integer.toString(pc);
    return PeerInfo.newBuilder()
        .setContact(
            Contact.newBuilder()
                .setName(name)
                .setHost(name)
                .setFloor(StoragePc.floorName(floorOf(pc))))
        .setMachine(name)
        .setSwitchName(Integer.toString(switchOf(pc)))
        .setSlots(processor.slots())
        .setPortBitsPerSecond(portBitsPerSecond)
        .setTrunkBitsPerSecond(trunkBitsPerSecond)
        .build();
  }

  /** Each PC's floor as a trace names it, in the order in which a trace numbers them. */
  public List<String> floorsInOrder() {
    return IntStream.range(0, peers)
        .map(Hardware::floorOf)
        .sorted()
        .mapToObj(floor -> "" + (1 + floor))
        .toList();
  }

  public int switches() {
    return 2 * Math.ceilDiv(peers, 2 * PORTS_PER_SWITCH);
  }

  public double uplinkBytesPerSecond() {
    return (double) PORTS_PER_UPLINK * portBitsPerSecond / Byte.SIZE;
  }

  public double trunkBytesPerSecond() {
    return (double) trunkBitsPerSecond / Byte.SIZE;
  }

  /** What this many PCs can send to each other, the trunk aside. */
  public double networkBytesPerSecond(int present) {
    double ports = (double) present * portBitsPerSecond / Byte.SIZE;
    return PAYLOAD
        * (switches() == 2 ? ports : Math.min(ports, switches() * uplinkBytesPerSecond()));
  }
}
