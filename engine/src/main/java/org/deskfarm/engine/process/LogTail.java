package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;

/** Keeps the last few kilobytes that were written to it, however many there were. */
public final class LogTail extends OutputStream {
  public static final int CAPACITY = 4096;

  private final byte[] kept = new byte[CAPACITY];
  private int length;

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int count) {
    int taken = Math.min(count, CAPACITY);
    int staying = Math.min(length, CAPACITY - taken);
    System.arraycopy(kept, length - staying, kept, 0, staying);
    System.arraycopy(bytes, offset + count - taken, kept, staying, taken);
    length = staying + taken;
  }

  public void append(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    write(bytes, 0, bytes.length);
  }

  public synchronized String text() {
    return new String(kept, 0, length, UTF_8);
  }
}
