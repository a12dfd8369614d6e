package org.deskfarm.lab.office;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.PeerInfo;

/**
 * The PCs and their network: equal floors of 48-port switches.
 *
 * @param diskBytes what each PC has to spare
 * @param trunkBitsPerSecond the link of each floor
 */
public record Hardware(
    int peers,
    Processor processor,
    long diskBytes,
    long diskBytesPerSecond,
    long portBitsPerSecond,
    long trunkBitsPerSecond,
    Premises premises,
    Hosting hosting) {
  /** Measured: the share of a full link that is not headers. */
  public static final double PAYLOAD = 0.95;

  static final int PORTS_PER_SWITCH = 48;
  private static final int PORTS_PER_UPLINK = 10;

  /** With a PC for each peer. */
  public Hardware(
      int peers,
      Processor processor,
      long diskBytes,
      long diskBytesPerSecond,
      long portBitsPerSecond,
      long trunkBitsPerSecond,
      Premises premises) {
    this(
        peers,
        processor,
        diskBytes,
        diskBytesPerSecond,
        portBitsPerSecond,
        trunkBitsPerSecond,
        premises,
        Hosting.DESKTOPS);
  }

  /** On two floors. */
  public Hardware(
      int peers,
      Processor processor,
      long diskBytes,
      long diskBytesPerSecond,
      long portBitsPerSecond,
      long trunkBitsPerSecond) {
    this(
        peers,
        processor,
        diskBytes,
        diskBytesPerSecond,
        portBitsPerSecond,
        trunkBitsPerSecond,
        Premises.TWO_FLOORS);
  }

  /** With as many zones, and as much of each link for each PC. */
  Hardware shrunkTo(int fewer) {
    int floors =
        premises.sites() == 1
            ? premises.floors()
            : Math.ceilDiv(premises.floorsPerSite() * fewer, peers);
    floors = Math.max(floors, Math.min(2, premises.floorsPerSite()));
    long siteBits = (long) Math.ceil((double) premises.siteBitsPerSecond() * fewer / peers);
    return new Hardware(
        fewer,
        processor,
        diskBytes,
        diskBytesPerSecond,
        portBitsPerSecond,
        trunkBitsPerSecond * fewer / peers * premises.floorsPerSite() / floors,
        new Premises(
            premises.sites(),
            floors,
            siteBits,
            premises.siteMillis(),
            premises.laptops(),
            premises.dark()),
        hosting);
  }

  /** How fast one PC can fetch to its disk. */
  double intakeBytesPerSecond() {
    return Math.min((double) diskBytesPerSecond, portBytesPerSecond());
  }

  /** How long one PC's disk takes to read and to write so much. */
  public double diskSeconds(double read, double written) {
    return hosting.readsApart()
        ? Math.max(read / hosting.readBytesPerSecond(), written / diskBytesPerSecond)
        : (read + written) / diskBytesPerSecond;
  }

  /** Of payload. */
  public double portBytesPerSecond() {
    return PAYLOAD * portBitsPerSecond / Byte.SIZE;
  }

  public int floorOf(int pc) {
    return pc % premises.floors();
  }

  public int zoneOf(int pc) {
    return premises.zoneOf(floorOf(pc));
  }

  public boolean stores(int pc) {
    return !premises.laptops() || pc / premises.floors() % 3 != 2;
  }

  /** Four desktops in five. */
  boolean canBeWoken(int pc) {
    return stores(pc) && pc / premises.floors() % 5 != 4;
  }

  /** What all the PCs have for copies. */
  double roomBytes() {
    return (double) IntStream.range(0, peers).filter(this::stores).count() * diskBytes;
  }

  /** The first of the peers that share this one's machine. */
  public int machineOf(int pc) {
    return pc - pc / premises.floors() % hosting.peersPerMachine() * premises.floors();
  }

  public int switchOf(int pc) {
    return pc / premises.floors() / PORTS_PER_SWITCH * premises.floors() + floorOf(pc);
  }

  /** What the PC with this number says of itself. */
  public PeerInfo describe(int pc) {
    String name = Integer.toString(pc);
    var info = PeerInfo.newBuilder();
    if (hosting.peersPerMachine() > 1) {
      info.addCorePoolsBuilder()
          .setId(1 + machineOf(pc))
          .setCores(hosting.peersPerMachine() * processor.cores());
    }
    return info.setContact(
            Contact.newBuilder()
                .setName(name)
                .setHost(name)
                .setFloor(premises.floorPath(floorOf(pc))))
        .setMachine(Integer.toString(machineOf(pc)))
        .setStoresNothing(!stores(pc))
        .setSwitchName(Integer.toString(switchOf(pc)))
        .setSlots(processor.slots())
        .setPortBitsPerSecond(portBitsPerSecond)
        .setTrunkBitsPerSecond(trunkBitsPerSecond)
        .build();
  }

  /** Each PC's floor as a trace names it, in the order in which a trace numbers them. */
  public List<String> floorsInOrder() {
    return IntStream.range(0, peers)
        .map(this::floorOf)
        .sorted()
        .mapToObj(premises::numbered)
        .toList();
  }

  public int switches() {
    return premises.floors() * Math.ceilDiv(peers, premises.floors() * PORTS_PER_SWITCH);
  }

  public double uplinkBytesPerSecond() {
    return (double) PORTS_PER_UPLINK * portBitsPerSecond / Byte.SIZE;
  }

  public double trunkBytesPerSecond() {
    return (double) trunkBitsPerSecond / Byte.SIZE;
  }

  /** What can leave one zone, or enter it. */
  public double zoneBytesPerSecond() {
    return premises.sites() == 1
        ? trunkBytesPerSecond()
        : Math.min(premises.siteBytesPerSecond(), premises.floorsPerSite() * trunkBytesPerSecond());
  }

  /** What this many PCs can send to each other within their zones. */
  public double networkBytesPerSecond(int present) {
    double ports = (double) present * portBitsPerSecond / Byte.SIZE;
    double trunks =
        premises.floors() == premises.zones() ? ports : premises.floors() * trunkBytesPerSecond();
    return Math.min(switchedBytesPerSecond(present), PAYLOAD * trunks);
  }

  /** What their ports and their switches' uplinks carry. */
  public double switchedBytesPerSecond(int present) {
    double ports = (double) present * portBitsPerSecond / Byte.SIZE;
    double uplinks = switches() == premises.floors() ? ports : switches() * uplinkBytesPerSecond();
    return PAYLOAD * Math.min(ports, uplinks);
  }
}
