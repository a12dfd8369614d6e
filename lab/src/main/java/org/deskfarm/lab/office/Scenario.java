package org.deskfarm.lab.office;

/**
 * An office to be modelled, and what is asked of it. docs/office-model.md has every assumption.
 *
 * @param dataBytes the history, before compression
 * @param readBytes how much of the history the nightly job reads
 * @param chunks how many modelled chunks stand for the history, at most
 */
public record Scenario(
    int peers,
    long dataBytes,
    long readBytes,
    int nights,
    long seed,
    Routine routine,
    long trunkBitsPerSecond,
    boolean parity,
    int chunks) {

  /** Who takes a PC away, and when. */
  public enum Routine {
    /** Mostly the same 30% leave at 17:00. */
    SAME,
    /** A fresh 30% leave at 17:00 each day. */
    ANY,
    /** As {@link #SAME}, and three quarters of the PCs are in use through the working day. */
    BUSY
  }

  static final double COMPRESSION = 2.74;
  static final long DISK_BYTES = 100_000_000_000L;
  static final double DISK_BYTES_PER_SECOND = 100e6;
  static final long PORT_BITS_PER_SECOND = 1_000_000_000;
  static final double UPLINK_BYTES_PER_SECOND = 10e9 / Byte.SIZE;
  static final int PORTS_PER_SWITCH = 48;
  static final int SLOTS = 2;

  /** Three copies of the compressed history must fit on the disks. */
  public boolean fits() {
    return 3 * dataBytes / COMPRESSION < (double) peers * DISK_BYTES;
  }

  /** 50 GB for a history of 60 TB. */
  long dailyBytes() {
    return dataBytes / 1_200;
  }

  double trunkBytesPerSecond() {
    return (double) trunkBitsPerSecond / Byte.SIZE;
  }
}
