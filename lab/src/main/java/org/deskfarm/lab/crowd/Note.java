package org.deskfarm.lab.crowd;

/** A line on the pipe between the {@link Crowd} and a {@link Room}, about one stand-in. */
record Note(Kind kind, int peer, long object, long size) {
  enum Kind {
    START,
    CRASH,
    LOSE_AN_OBJECT,
    /** From a room, it is passed on to the room of that peer. */
    WRITE
  }

  Note(Kind kind, int peer) {
    this(kind, peer, 0, 0);
  }

  static Note parse(String line) {
    String[] words = line.split(" ", 4);
    return new Note(
        Kind.valueOf(words[0]),
        Integer.parseInt(words[1]),
        Long.parseLong(words[2]),
        Long.parseLong(words[3]));
  }

  String line() {
    return kind + " " + peer + " " + object + " " + size;
  }
}
