package org.deskfarm.format;

/** What writers and the coordinator must agree on for an object to count as stored. */
public final class Replication {
  /** What an acknowledged write has, and what repair restores before anything else. */
  public static final int COPIES = 3;

  private Replication() {}
}
