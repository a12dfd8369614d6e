package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;

/** Keeps the last few kilobytes that were written to it, however many there were. */
public final class LogTail extends OutputStream {
  public static final int CAPACITY = 4096;

  /** Twice what is kept, so that a flood of short lines moves the tail only now and then. */
  private final byte[] buffer = new byte[2 * CAPACITY];

  private final Notices notices = new Notices();
  private int length;

  @Override
  public synchronized void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int count) {
    notices.read(bytes, offset, count);
    int taken = Math.min(count, CAPACITY);
    makeRoom(taken);
    System.arraycopy(bytes, offset + count - taken, buffer, length, taken);
    length += taken;
  }

  public void append(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    write(bytes, 0, bytes.length);
  }

  /** In all that was written. */
  public Notices notices() {
    return notices;
  }

  public synchronized String text() {
    int kept = Math.min(length, CAPACITY);
    return new String(buffer, length - kept, kept, UTF_8);
  }

  private void makeRoom(int count) {
    if (length + count > buffer.length) {
      System.arraycopy(buffer, length - CAPACITY, buffer, 0, CAPACITY);
      length = CAPACITY;
    }
  }
}
