package org.deskfarm.core.env;

import java.util.regex.Pattern;

/** Who is at the other end of a link, as their certificate says. */
public record Identity(Role role, String name) {
  /** Names need no escaping in a certificate, a path or a list. */
  public static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}._@-]{0,63}");

  /** What the holder of a certificate may do. */
  public enum Role {
    PEER,
    USER,
    ADMIN,
    /** Sees only the metrics. */
    MONITOR,
    /** Whoever has an invitation's token. It can only enrol a peer. */
    GUEST
  }
}
