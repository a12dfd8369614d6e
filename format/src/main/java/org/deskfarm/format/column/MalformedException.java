package org.deskfarm.format.column;

/**
 * Packed bytes contradict their own layout. Checksums catch damage before they are decoded, so
 * these came from a faulty writer. It is unchecked because a job's getters decode on demand.
 */
public final class MalformedException extends RuntimeException {
  public MalformedException(String problem) {
    super(problem);
  }

  public static void unless(boolean sound, String problem) {
    if (!sound) {
      throw new MalformedException(problem);
    }
  }
}
