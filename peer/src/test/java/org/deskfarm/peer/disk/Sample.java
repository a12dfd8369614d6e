package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.transfer.Fetched;
import org.deskfarm.transfer.ObjectSlice;

/** An object of random sections, with what it should read back as. */
record Sample(ObjectRef ref, ByteBuffer bytes, List<byte[]> sections) {
  static final byte[] KEY = new byte[32];

  private static final AtomicLong IDS = new AtomicLong(ObjectIds.first(1));

  static Sample of(int... sectionSizes) throws IOException {
    long id = IDS.incrementAndGet();
    return of(id, new Random(id), sectionSizes);
  }

  static Sample of(long id, Random random, int... sectionSizes) throws IOException {
    var buffer = new ObjectBuffer(IntStream.of(sectionSizes).sum());
    var writer = new ObjectWriter(id, KEY, buffer).compress(false);
    List<byte[]> sections = new ArrayList<>();
    for (int size : sectionSizes) {
      byte[] section = new byte[size];
      random.nextBytes(section);
      sections.add(section);
      writer.write(section, 0, size);
      writer.endSection();
    }
    return new Sample(writer.finish(), buffer.bytes(), sections);
  }

  long id() {
    return ref.getId();
  }

  byte[] array() {
    byte[] array = new byte[bytes.remaining()];
    bytes.get(0, array);
    return array;
  }

  ObjectSlice piece(int section) {
    return ObjectSlice.ofSection(id(), section);
  }

  void assertInMemory(Fetched<ByteBuffer> fetched, int section) throws IOException {
    ByteBuffer piece = fetched.found().get(piece(section));
    assertThat(SectionReader.ofSections(id(), KEY, section, piece).readAll())
        .isEqualTo(sections.get(section));
  }

  void assertInFiles(Fetched<Extent> fetched, int section) throws IOException {
    try (var files = new ExtentFiles()) {
      assertThat(files.open(fetched.found().get(piece(section)), KEY, section).readAll())
          .isEqualTo(sections.get(section));
    }
  }
}
