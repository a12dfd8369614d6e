package org.deskfarm.cli.command;

/** How a command ended. Scripts depend on these numbers. */
public final class ExitStatus {
  public static final int DONE = 0;

  /** Failed, refused or not found. */
  public static final int FAILED = 1;

  public static final int USAGE = 2;
  public static final int UNREACHABLE = 3;

  private ExitStatus() {}
}
