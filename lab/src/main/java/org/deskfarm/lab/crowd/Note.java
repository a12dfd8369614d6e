package org.deskfarm.lab.crowd;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.function.Consumer;

/** A line on the pipe between the {@link Crowd} and a {@link Room}, about one stand-in. */
record Note(Kind kind, int peer, long object, long size) {
  enum Kind {
    START,
    CRASH,
    LOSE_AN_OBJECT,
    /** From a room, it is passed on to the room of that peer. */
    WRITE,
    SESSION_BROKE,
    INVENTORY_LISTED
  }

  Note(Kind kind, int peer) {
    this(kind, peer, 0, 0);
  }

  static void readAll(BufferedReader pipe, Consumer<Note> taker) throws IOException {
    for (String line = pipe.readLine(); line != null; line = pipe.readLine()) {
      String[] words = line.split(" ", 4);
      taker.accept(
          new Note(
              Kind.valueOf(words[0]),
              Integer.parseInt(words[1]),
              Long.parseLong(words[2]),
              Long.parseLong(words[3])));
    }
  }

  String line() {
    return kind + " " + peer + " " + object + " " + size;
  }
}
