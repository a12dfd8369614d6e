package org.deskfarm.format.object;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.deskfarm.format.table.Table;
import org.jspecify.annotations.Nullable;

/**
 * The contexts and the buffer that coding one frame takes. They are borrowed for that frame alone,
 * so a process has as many as it has busy threads, however many readers and writers are open.
 */
final class Workspace implements AutoCloseable {
  private static final Deque<Workspace> IDLE = new ConcurrentLinkedDeque<>();

  final FrameCipher cipher = new FrameCipher();
  final Table table = new Table();

  private byte[] buffer = new byte[0];

  // Made when first needed. Loading zstd takes room in the temporary folder and is never tried
  // twice, and a peer with a full disk must still serve its parity, which isn't compressed.
  private @Nullable ZstdCompressCtx compressor;
  private @Nullable ZstdDecompressCtx decompressor;

  private Workspace() {}

  static Workspace borrow() {
    Workspace idle = IDLE.pollFirst();
    return idle != null ? idle : new Workspace();
  }

  @Override
  public void close() {
    IDLE.addFirst(this);
  }

  ZstdCompressCtx compressor() {
    if (compressor == null) {
      compressor = new ZstdCompressCtx().setLevel(1);
    }
    return compressor;
  }

  ZstdDecompressCtx decompressor() {
    if (decompressor == null) {
      decompressor = new ZstdDecompressCtx();
    }
    return decompressor;
  }

  byte[] buffer(int atLeast) {
    if (buffer.length < atLeast) {
      buffer = new byte[atLeast + atLeast / 4];
    }
    return buffer;
  }
}
