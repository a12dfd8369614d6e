package org.deskfarm.core.jobs.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Random;
import java.util.stream.IntStream;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.format.object.ChunkKeys;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.SubmitJob;
import org.junit.jupiter.api.Test;

class JobInputTest {
  /** More splits than it keeps sizes for, asked for in no order. */
  @Test
  void aLongFilesSplitsAreThoseOfItsManifest() {
    var file = Manifest.newBuilder().setKey(ByteString.copyFromUtf8("key"));
    for (int i = 0; i < 5_000; i++) {
      file.addChunksBuilder()
          .setOffset(file.getSize())
          .setLength(2_000 + i % 101)
          .getObjectBuilder()
          .setId(1L + i);
      file.setSize(file.getSize() + file.getChunks(i).getLength());
    }
    FileList files = FileList.nameless("long", file.build());
    var named = NamedFile.newBuilder().setPath(files.path(0)).setManifest(file).build();
    var input = new JobInput(files, SubmitJob.newBuilder().addInputs("/long").build(), 1_000);

    for (int split :
        IntStream.concat(IntStream.of(9_999, 0), new Random(1).ints(20_000, 0, 10_000)).toArray()) {
      assertThat(input.handOut(split))
          .isEqualTo(
              ChunkKeys.handOut(
                  Splits.of(named, split / 2, RecordKind.LINES)
                      .setSlice(split % 2)
                      .setSlices(2)
                      .build()));
      assertThat(input.bytes(split)).isEqualTo(file.getChunks(split / 2).getLength() / 2);
    }
  }
}
