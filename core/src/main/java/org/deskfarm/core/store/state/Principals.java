package org.deskfarm.core.store.state;

/** Whom a right is given to. No user's name can be taken for a group, or for everyone. */
public final class Principals {
  public static final String EVERYONE = "*";
  public static final String EVERYONE_TYPED = "everyone";
  private static final String GROUP = "@";

  private Principals() {}

  public static String ofGroup(String name) {
    return GROUP + name;
  }

  public static boolean isGroup(String principal) {
    return principal.startsWith(GROUP);
  }

  /** As a user would type it. */
  public static String name(String principal) {
    if (principal.equals(EVERYONE)) {
      return EVERYONE_TYPED;
    }
    return isGroup(principal) ? principal.substring(GROUP.length()) : principal;
  }
}
