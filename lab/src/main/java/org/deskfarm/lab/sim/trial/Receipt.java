package org.deskfarm.lab.sim.trial;

import java.util.ArrayList;
import java.util.List;

/** What its owner has been told of one file or output. No other ever has any of its names. */
final class Receipt {
  /** Every name that it was to get, the latest last. */
  final List<String> names = new ArrayList<>();

  /** Of a put, those written so far. Of an output, known once it is acknowledged. */
  final List<Long> chunks = new ArrayList<>();

  /** What an output must hold. Empty for a put. */
  List<Long> records = List.of();

  /** Its put or its commit was acknowledged, and its removal has not been asked for. */
  boolean promised;

  /** Its last change was answered. */
  boolean settled;

  /** Its removal was acknowledged. */
  boolean removed;

  /** It came back from its tags while a restored history was still running its job. */
  boolean commitsAgain;

  Receipt(String name) {
    names.add(name);
  }

  String name() {
    return names.getLast();
  }

  @Override
  public String toString() {
    return names.toString();
  }
}
