package org.deskfarm.format.object;

import com.google.protobuf.ByteString;
import java.util.List;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Split;

/**
 * All files of a put have one key, and an output has its job's. Any member can fetch any sealed
 * object, so whoever may read one file is given only the keys of that file's objects.
 */
public final class ChunkKeys {
  private ChunkKeys() {}

  /** Gives each chunk its key, in place of the file's. */
  public static Manifest.Builder handOut(Manifest.Builder file) {
    if (file.hasUnpacked()) {
      file.setUnpacked(handOut(file.getUnpacked().toBuilder().setKey(file.getKey())));
    }
    List<Chunk> chunks = withKeys(file.getChunksList(), file.getKey());
    return file.clearKey().clearChunks().addAllChunks(chunks);
  }

  /** The same for a task. */
  public static Split handOut(Split split) {
    ByteString key = split.getKey();
    Split.Builder handed = split.toBuilder().clearKey().clearChunks().clearTail();
    handed
        .addAllChunks(withKeys(split.getChunksList(), key))
        .addAllTail(withKeys(split.getTailList(), key));
    return (split.hasHead() ? handed.setHead(withKey(split.getHead(), key)) : handed).build();
  }

  /** The file's key counts only if the chunk has none, as in a job that runs on one PC. */
  public static SecretKey of(Chunk chunk, ByteString fileKey) {
    return chunk.getKey().isEmpty()
        ? ObjectWriter.objectKey(fileKey.toByteArray(), chunk.getObject().getId())
        : new SecretKeySpec(chunk.getKey().toByteArray(), "AES");
  }

  static ByteString ofObject(long id, ByteString fileKey) {
    return ByteString.copyFrom(ObjectWriter.objectKey(fileKey.toByteArray(), id).getEncoded());
  }

  static SecretKey ofEnclosure(Chunk chunk, ByteString fileKey) {
    return chunk.getEnclosureKey().isEmpty()
        ? ofEnclosure(chunk.getObject().getId(), chunk.getBodyStart(), fileKey.toByteArray())
        : new SecretKeySpec(chunk.getEnclosureKey().toByteArray(), "AES");
  }

  static SecretKey ofEnclosure(long id, int bodyStart, byte[] fileKey) {
    try (Workspace workspace = Workspace.borrow()) {
      return workspace.cipher.enclosureKey(fileKey, id, bodyStart);
    }
  }

  private static List<Chunk> withKeys(List<Chunk> chunks, ByteString fileKey) {
    return chunks.stream().map(chunk -> withKey(chunk, fileKey)).toList();
  }

  public static Chunk withKey(Chunk chunk, ByteString fileKey) {
    if (fileKey.isEmpty()) {
      return chunk;
    }
    Chunk.Builder given = chunk.toBuilder().setKey(ofObject(chunk.getObject().getId(), fileKey));
    if (chunk.getEnclosed()) {
      given.setEnclosureKey(ByteString.copyFrom(ofEnclosure(chunk, fileKey).getEncoded()));
    }
    return given.build();
  }
}
