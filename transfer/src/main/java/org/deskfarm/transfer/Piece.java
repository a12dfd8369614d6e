package org.deskfarm.transfer;

/** Some consecutive sections of an object. */
public record Piece(long object, int first, int count) {
  public Piece {
    if (first < 0 || count < 1) {
      throw new IllegalArgumentException(count + " sections from " + first);
    }
  }

  /** Both sections of a file's chunk: the file's first rows, then the chunk's own bytes. */
  public static Piece ofChunk(long object) {
    return new Piece(object, 0, 2);
  }

  public static Piece ofSection(long object, int section) {
    return new Piece(object, section, 1);
  }
}
