package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.CorePool;

/**
 * What limits this process's processor time, as Linux tells it: the CPUs that it may run on, and
 * the quota of each control group above it. Other systems have none of these files, and so no pool.
 */
public final class CorePools {
  private CorePools() {}

  /**
   * Virtual machines that were cloned while running have one boot id. So two peers share a pool
   * only if they also have one of their machine's {@code names} in common.
   */
  public static List<CorePool> ofThisProcess(List<String> names) throws IOException {
    return under(Path.of("/"), names);
  }

  static List<CorePool> under(Path root, List<String> names) throws IOException {
    String boot = KernelFiles.read(root.resolve("proc/sys/kernel/random/boot_id")).strip();
    String cpus = KernelFiles.wordAfter(root.resolve("proc/self/status"), "Cpus_allowed:");
    Map<String, Double> limits = new LinkedHashMap<>();
    limits.put(cpus, (double) new BigInteger(cpus.replace(",", ""), 16).bitCount());
    for (Path group : controlGroups(root)) {
      // Inside a container, every group has the same path.
      Object inode = Files.readAttributes(group, BasicFileAttributes.class).fileKey();
      limits.put(String.valueOf(inode), quota(group));
    }
    limits.values().removeIf(cores -> cores <= 0);
    List<CorePool> pools = new ArrayList<>();
    for (String name : names.stream().distinct().toList()) {
      limits.forEach((limit, cores) -> pools.add(pool(boot + " " + name + " " + limit, cores)));
    }
    return pools;
  }

  private static CorePool pool(String identity, double cores) {
    long id = ByteBuffer.wrap(Digests.sha256().digest(identity.getBytes(UTF_8))).getLong();
    return CorePool.newBuilder().setId(id).setCores(cores).build();
  }

  /** Of either version, from this process's own up to the top. */
  private static List<Path> controlGroups(Path root) {
    List<Path> groups = new ArrayList<>();
    for (String line : KernelFiles.read(root.resolve("proc/self/cgroup")).lines().toList()) {
      String[] fields = line.split(":", 3);
      if (fields[1].isEmpty() || List.of(fields[1].split(",", -1)).contains("cpu")) {
        Path top = root.resolve("sys/fs/cgroup").resolve(fields[1]);
        for (Path group = Path.of(top.toString(), fields[2]).normalize();
            group != null && group.startsWith(top);
            group = group.getParent()) {
          groups.add(group);
        }
      }
    }
    groups.removeIf(group -> !Files.isDirectory(group));
    return groups;
  }

  /** In cores; not above 0 if there is none. */
  private static double quota(Path group) {
    String[] words =
        (KernelFiles.read(group.resolve("cpu.max"))
                + KernelFiles.read(group.resolve("cpu.cfs_quota_us"))
                + KernelFiles.read(group.resolve("cpu.cfs_period_us")))
            .strip()
            .split("\\s+", -1);
    return words.length != 2 || words[0].equals("max")
        ? 0
        : Double.parseDouble(words[0]) / Double.parseDouble(words[1]);
  }
}
