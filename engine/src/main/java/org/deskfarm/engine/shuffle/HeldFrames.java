package org.deskfarm.engine.shuffle;

import java.util.Deque;

/** A piece that lies in memory. Each frame is given up as it is read. */
record HeldFrames(Deque<byte[]> frames) implements PieceReader.Frames {
  @Override
  public int nextLength() {
    return frames.isEmpty() ? -1 : frames.element().length;
  }

  @Override
  public void read(byte[] into) {
    byte[] frame = frames.remove();
    System.arraycopy(frame, 0, into, 0, frame.length);
  }
}
