package org.deskfarm.lab.night;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.DiskState;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.lab.office.Hardware;
import org.jspecify.annotations.Nullable;

/**
 * A modelled PC: its hardware, the objects on its disk, and the peer that runs while it is there.
 */
final class NightPc {
  static final double UNLIMITED = 1e15;

  final int number;
  final int floor;
  final int switchNumber;
  final PeerInfo info;
  final Resource cores;
  final Resource disk;
  final Resource portIn;
  final Resource portOut;

  /** What it sends to the other floor, at the rate that the leader allows; and gets from there. */
  final Resource allowance = new Resource(UNLIMITED);

  final Resource imports = new Resource(UNLIMITED);

  /** Of its disk, what it has gathered for reduces. */
  double scratchBytes;

  private final Site site;
  private final Long2LongOpenHashMap sizes = new Long2LongOpenHashMap();
  private long usedBytes;
  private long digest;
  private @Nullable PeerProcess process;

  NightPc(Site site, int number) {
    this.site = site;
    this.number = number;
    Hardware hardware = site.scenario.hardware();
    floor = Hardware.floorOf(number);
    switchNumber = Hardware.switchOf(number);
    info = hardware.describe(number);
    cores = new Resource(hardware.processor().cores());
    disk = new Resource((double) hardware.diskBytesPerSecond());
    portIn = new Resource(hardware.portBytesPerSecond());
    portOut = new Resource(hardware.portBytesPerSecond());
    power(false);
  }

  String name() {
    return info.getContact().getName();
  }

  boolean present() {
    return process != null;
  }

  void arrive(NightSeat seat) {
    power(true);
    process = new PeerProcess(site, this, seat);
    process.start();
  }

  /** The peer ends, and its connections close. Only its stored objects are kept. */
  void leave() {
    requireNonNull(process).end();
    process = null;
    scratchBytes = 0;
    power(false);
  }

  boolean holds(long object) {
    return sizes.containsKey(object);
  }

  boolean serves(long object) {
    return present() && holds(object);
  }

  long size(long object) {
    return sizes.get(object);
  }

  LongSet objects() {
    return sizes.keySet();
  }

  Copy copy() {
    return Copy.newBuilder().setPeer(name()).setDisk(info.getDisk()).build();
  }

  DiskState state() {
    long free = site.scenario.hardware().diskBytes() - usedBytes - (long) scratchBytes;
    return DiskState.newBuilder()
        .setInventoryDigest(digest)
        .setUsedBytes(usedBytes)
        .setFreeBytes(Math.max(0, free))
        .build();
  }

  void write(long object, long bytes) {
    if (!holds(object)) {
      sizes.put(object, bytes);
      usedBytes += bytes;
      digest += ObjectIds.hash(object);
    }
  }

  /** Writes an object that was copied or rebuilt here, and tells the leader. */
  void acquire(ObjectRef object) {
    if (process != null) {
      write(object.getId(), object.getSize());
      process.tell(StoreEvent.newBuilder().setAcquired(object));
    }
  }

  void erase(long object) {
    if (holds(object)) {
      usedBytes -= sizes.remove(object);
      digest -= ObjectIds.hash(object);
    }
  }

  private void power(boolean on) {
    List.of(cores, disk, portIn, portOut).forEach(resource -> resource.down = !on);
  }
}
