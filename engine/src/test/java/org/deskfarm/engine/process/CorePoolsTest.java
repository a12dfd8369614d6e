package org.deskfarm.engine.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.format.wire.CorePool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CorePoolsTest {
  @TempDir Path root;

  @Test
  void aSystemWithoutTheseFilesHasNoPool() throws IOException {
    assertThat(pools("pc")).isEmpty();
  }

  @Test
  void peersShareCpusOnlyWithTheSameMaskBootAndMachine() throws IOException {
    write("proc/self/status", "Cpus_allowed:\t00000001,00000006\nCpus_allowed_list:\t1-2,32");
    write("proc/sys/kernel/random/boot_id", "one");
    CorePool pool = pools("pc").getFirst();

    assertThat(pool.getCores()).isEqualTo(3);
    assertThat(pools("10.0.0.2", "pc")).contains(pool);
    assertThat(pools("clone")).doesNotContain(pool);
    write("proc/sys/kernel/random/boot_id", "other");
    assertThat(pools("pc")).doesNotContain(pool);
    write("proc/sys/kernel/random/boot_id", "one");
    write("proc/self/status", "Cpus_allowed:\t00000000,00000038");
    assertThat(pools("pc")).doesNotContain(pool);
  }

  @Test
  void everyQuotaAboveTheProcessIsAPool() throws IOException {
    write("proc/self/cgroup", "0::/farm/floor/peer");
    write("sys/fs/cgroup/farm/floor/peer/cpu.max", "20000 100000");
    write("sys/fs/cgroup/farm/floor/cpu.max", "max 100000");
    write("sys/fs/cgroup/farm/cpu.max", "150000 50000");

    assertThat(pools("pc")).map(CorePool::getCores).containsExactly(0.2, 3.0);
  }

  @Test
  void aContainerOfTheFirstVersionHasItsQuotaAtTheTop() throws IOException {
    write("proc/self/cgroup", "3:cpuset:/docker/a:b\n2:cpu,cpuacct:/docker/a:b\n0::/");
    write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000");
    write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000");

    assertThat(pools("pc")).map(CorePool::getCores).containsExactly(0.5);
    write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1");
    assertThat(pools("pc")).isEmpty();
  }

  private List<CorePool> pools(String... names) throws IOException {
    return CorePools.under(root, List.of(names));
  }

  private void write(String name, String line) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    Files.writeString(root.resolve(name), line + "\n");
  }
}
