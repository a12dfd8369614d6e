package org.deskfarm.engine.worker;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.shipped.Inventory;
import org.deskfarm.engine.shipped.ShippedFiles;
import org.deskfarm.format.Digests;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.Workload;

/**
 * A worker's cache of unsealed shipped files, by their digests. It goes with the worker. The files
 * are checked before each task, and again before its result counts.
 */
final class UnpackedCode {
  /** A task, given the folder that holds its files under their names. */
  interface User<T> {
    T run(Inventory files) throws IOException;
  }

  private static final class Copy {
    final Inventory inventory;
    int users;

    Copy(Inventory inventory) {
      this.inventory = inventory;
    }
  }

  private final Path root;
  private final Map<List<String>, Copy> copies = new HashMap<>();
  private boolean unpacking;

  UnpackedCode(Path root) {
    this.root = root;
  }

  <T> T use(Workload workload, TaskContext context, User<T> task)
      throws IOException, InterruptedException {
    List<String> code = Tenant.code(workload.getTask());
    Copy copy = takeIntact(code, workload, context);
    try {
      T result;
      try {
        result = task.run(copy.inventory);
      } catch (IOException | RuntimeException | LinkageError failure) {
        // It may only have failed because a file was changed.
        requireUnchanged(code, copy, context);
        throw failure;
      }
      requireUnchanged(code, copy, context);
      return result;
    } finally {
      giveBack(copy);
    }
  }

  private Copy takeIntact(List<String> code, Workload workload, TaskContext context)
      throws IOException, InterruptedException {
    Copy copy = take(code, workload, context);
    boolean intact = false;
    try {
      intact =
          copy.inventory.changed(context).isEmpty() && copy.inventory.writtenFolder().isEmpty();
      if (!intact) {
        retire(code, copy);
      }
    } finally {
      if (!intact) {
        giveBack(copy);
      }
    }
    return intact ? copy : take(code, workload, context);
  }

  private void requireUnchanged(List<String> code, Copy copy, TaskContext context) {
    Optional<Path> changed = copy.inventory.changed(context);
    if (changed.isPresent()) {
      retire(code, copy);
      throw ShippedFiles.changed(changed.get());
    }
    Optional<Path> written = copy.inventory.writtenFolder();
    if (written.isPresent()) {
      retire(code, copy);
      throw ShippedFiles.writtenTo(written.get());
    }
  }

  private Copy take(List<String> code, Workload workload, TaskContext context)
      throws IOException, InterruptedException {
    synchronized (this) {
      // Waiting for another task to unpack a large archive is not a hang.
      while (unpacking && !copies.containsKey(code)) {
        wait(200);
        context.alive();
      }
      Copy known = copies.get(code);
      if (known != null) {
        known.users++;
        return known;
      }
      unpacking = true;
    }
    try {
      var copy = new Copy(unpack(workload, context));
      synchronized (this) {
        copy.users++;
        copies.put(code, copy);
      }
      return copy;
    } finally {
      synchronized (this) {
        unpacking = false;
        notifyAll();
      }
    }
  }

  private synchronized void retire(List<String> code, Copy copy) {
    copies.remove(code, copy);
  }

  private synchronized void giveBack(Copy copy) {
    if (--copy.users == 0 && !copies.containsValue(copy)) {
      Folders.delete(copy.inventory.folder());
    }
  }

  private Inventory unpack(Workload workload, TaskContext context) throws IOException {
    var inventory =
        new Inventory(Files.createTempDirectory(Files.createDirectories(root), ".shipped-"));
    try {
      for (ShippedFile file : Tenant.unpacked(workload.getTask())) {
        Path content = Files.createTempFile(inventory.folder(), ".content-", "");
        unseal(file, workload.getShippedList(), content, inventory, context);
        ShippedFiles.install(file, content, inventory, context);
      }
      inventory.markComplete(inventory.folder());
      Optional<Path> changed = inventory.changed(context);
      if (changed.isPresent()) {
        throw ShippedFiles.changed(changed.get());
      }
      return inventory;
    } catch (IOException | RuntimeException e) {
      Folders.delete(inventory.folder());
      throw e;
    }
  }

  private static void unseal(
      ShippedFile file, List<Extent> extents, Path to, Inventory inventory, TaskContext context)
      throws IOException {
    var checksum = new CRC32C();
    long size =
        copy(file, extents, new CheckedOutputStream(Files.newOutputStream(to), checksum), context);
    inventory.addFile(to, size, checksum.getValue());
  }

  /** For code that needn't lie on the disk. */
  static byte[] read(ShippedFile file, Workload workload, TaskContext context) throws IOException {
    var content = new ByteArrayOutputStream();
    copy(file, workload.getShippedList(), content, context);
    return content.toByteArray();
  }

  /** Closes the target, and gives the size. */
  private static long copy(
      ShippedFile file, List<Extent> extents, OutputStream target, TaskContext context)
      throws IOException {
    MessageDigest digest = Digests.sha256();
    long size = 0;
    byte[] key = file.getManifest().getKey().toByteArray();
    try (ExtentFiles files = new ExtentFiles();
        OutputStream out = new DigestOutputStream(target, digest)) {
      for (Chunk chunk : file.getManifest().getChunksList()) {
        size +=
            files.open(extentOf(chunk, extents), key, Cut.BODY_SECTION).asStream().transferTo(out);
        context.alive();
      }
    }
    if (!HexFormat.of().formatHex(digest.digest()).equals(file.getDigest())) {
      throw new TaskException(
          Blame.INPUT,
          file.getName() + " changed while it was being shipped. Submit the job again.");
    }
    return size;
  }

  private static Extent extentOf(Chunk chunk, List<Extent> extents) {
    return extents.stream()
        .filter(extent -> extent.getObject() == chunk.getObject().getId())
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("A shipped file's chunk was not supplied"));
  }
}
