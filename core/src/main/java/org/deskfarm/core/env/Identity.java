package org.deskfarm.core.env;

/** Who is at the other end of a link, as their certificate says. */
public record Identity(Role role, String name) {
  /** What the holder of a certificate may do. */
  public enum Role {
    PEER,
    USER,
    ADMIN
  }
}
