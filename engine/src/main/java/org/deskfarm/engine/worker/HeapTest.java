package org.deskfarm.engine.worker;

import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.worker.MemoryTest.Finding;

/**
 * Runs a {@link MemoryTest} on the rest of the heap, where a job's own tables lay: the collector is
 * made to move blocks into each survivor space, and then into the old generation.
 */
final class HeapTest {
  private static final int SURVIVOR_SPACES = 2;
  private static final int NURSERY_TO_SURVIVOR = 10;

  private HeapTest() {}

  static Finding run(long nurseryBytes) {
    collectNursery();
    long oldBytes = HeapCap.usedBytes();
    for (int space = 0; space < SURVIVOR_SPACES; space++) {
      Finding finding = moveAndTest(nurseryBytes / NURSERY_TO_SURVIVOR, HeapTest::collectNursery);
      if (finding != Finding.SOUND) {
        return finding;
      }
    }
    System.gc();
    return moveAndTest(oldBytes - HeapCap.usedBytes(), System::gc);
  }

  /** The blocks are held softly, so they give way if another task needs the room. */
  private static Finding moveAndTest(long bytes, Runnable collection) {
    List<Reference<byte[]>> blocks = new ArrayList<>();
    for (long made = 0; made < bytes; made += MemoryTest.BLOCK_BYTES) {
      blocks.add(new SoftReference<>(new byte[MemoryTest.BLOCK_BYTES]));
    }
    collection.run();
    return new MemoryTest(blocks).run();
  }

  private static void collectNursery() {
    List<Reference<byte[]>> filler = new ArrayList<>();
    // The last but one, since an early block may have been promoted with its reference.
    while (filler.size() < 2 || !filler.get(filler.size() - 2).refersTo(null)) {
      filler.add(new WeakReference<>(new byte[MemoryTest.BLOCK_BYTES]));
    }
  }
}
