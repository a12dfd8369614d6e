package org.deskfarm.engine.worker;

/**
 * The JVM's own limit has room for a task in every slot. This holds a worker to the caps of only as
 * many tasks as it has really run at once.
 */
final class HeapCap {
  private volatile long allowedBytes;

  /** Never lowers the cap, since a task's buffers stay with the worker for the next one. */
  synchronized void allow(long bytes) {
    allowedBytes = Math.max(allowedBytes, bytes);
  }

  void check() {
    if (usedBytes() > allowedBytes + WorkerCommand.NURSERY_BYTES) {
      System.gc();
      if (usedBytes() > allowedBytes + WorkerCommand.NURSERY_BYTES) {
        throw new OutOfMemoryError("the tasks hold more than their cap");
      }
    }
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
