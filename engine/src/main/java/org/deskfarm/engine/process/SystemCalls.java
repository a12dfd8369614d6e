package org.deskfarm.engine.process;

import java.util.Optional;

/** Those of Linux's numbers that differ between processors. A call that one lacks has -1. */
record SystemCalls(
    int architecture,
    int seccomp,
    int open,
    int openAt,
    int link,
    int linkAt,
    int unlink,
    int unlinkAt,
    int noFollowFlag) {

  static Optional<SystemCalls> ofThisProcessor() {
    return switch (System.getProperty("os.arch")) {
      case "amd64" ->
          Optional.of(new SystemCalls(0xC000003E, 317, 2, 257, 86, 265, 87, 263, 0x20000));
      case "aarch64" ->
          Optional.of(new SystemCalls(0xC00000B7, 277, -1, 56, -1, 37, -1, 35, 0x8000));
      default -> Optional.empty();
    };
  }
}
