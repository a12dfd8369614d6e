package org.deskfarm.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchFilesTest {
  @Test
  void aPieceThatIsFetchedAgainAfterItsFileWasRemovedCanBeRead(@TempDir Path folder)
      throws Exception {
    Path file = folder.resolve("0");

    Bytes bytes = out -> out.accept(ByteBuffer.wrap(new byte[] {7}));
    try (var files = new ScratchFiles()) {
      files.append(file, 1, bytes);
      Files.delete(file);
      files.forgetRemoved();

      assertThat(files.append(file, 1, bytes)).isZero();
      assertThat(file).hasBinaryContent(new byte[] {7});
    }
  }
}
