package org.deskfarm.engine.worker;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.shipped.ShippedFiles;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.Workload;

/** A worker's cache of unsealed shipped files, by their digests. It goes with the worker. */
final class UnpackedCode {
  private final Path root;
  private final Map<List<String>, Path> folders = new HashMap<>();
  private boolean unpacking;

  UnpackedCode(Path root) {
    this.root = root;
  }

  /** The folder that holds the task's files under their names. */
  Path folder(Workload workload, TaskContext context) throws IOException, InterruptedException {
    List<String> code = Tenant.code(workload.getTask());
    synchronized (this) {
      // Waiting for another task to unpack a large archive is not a hang.
      while (unpacking && !folders.containsKey(code)) {
        wait(200);
        context.alive();
      }
      Path known = folders.get(code);
      if (known != null) {
        return known;
      }
      unpacking = true;
    }
    try {
      Path folder = unpack(workload, context);
      synchronized (this) {
        folders.put(code, folder);
      }
      return folder;
    } finally {
      synchronized (this) {
        unpacking = false;
        notifyAll();
      }
    }
  }

  private Path unpack(Workload workload, TaskContext context) throws IOException {
    Path folder = Files.createTempDirectory(root, ".shipped-");
    try {
      for (ShippedFile file : workload.getTask().getShippedList()) {
        Path content = Files.createTempFile(folder, ".content-", "");
        unseal(file, workload.getShippedList(), content, context);
        ShippedFiles.install(file, content, folder, context);
      }
      return folder;
    } catch (IOException | RuntimeException e) {
      Folders.delete(folder);
      throw e;
    }
  }

  private static void unseal(ShippedFile file, List<Extent> extents, Path to, TaskContext context)
      throws IOException {
    MessageDigest digest = sha256();
    byte[] key = file.getManifest().getKey().toByteArray();
    try (ExtentFiles files = new ExtentFiles();
        OutputStream out = new DigestOutputStream(Files.newOutputStream(to), digest)) {
      for (Chunk chunk : file.getManifest().getChunksList()) {
        files.open(extentOf(chunk, extents), key, Cut.BODY_SECTION).asStream().transferTo(out);
        context.alive();
      }
    }
    if (!HexFormat.of().formatHex(digest.digest()).equals(file.getDigest())) {
      throw new TaskException(
          Blame.INPUT,
          file.getName() + " changed while it was being shipped. Submit the job again.");
    }
  }

  private static Extent extentOf(Chunk chunk, List<Extent> extents) {
    return extents.stream()
        .filter(extent -> extent.getObject() == chunk.getObject().getId())
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("A shipped file's chunk was not supplied"));
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }
}
