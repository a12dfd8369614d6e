package org.deskfarm.engine.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Other tests are skipped where the product finds that the kernel lacks something. These ask the
 * kernel through Python, so that a wrong finding is a failure.
 */
@EnabledOnOs(OS.LINUX)
class KernelSupportTest {
  @Test
  void landlockIsFoundIfTheKernelHasIt(@TempDir Path folder) throws Exception {
    boolean has = holds("libc.syscall(444, None, ctypes.c_size_t(0), 1) >= 3");

    assertThat(Landlock.isAvailable()).isEqualTo(has);
    assertThat(Platform.CURRENT.canBeHermetic()).isEqualTo(has);
    var enclosure = new Platform.Enclosure(folder, List.of(), List.of());
    assertThat(Platform.CURRENT.confining(enclosure).isPresent()).isEqualTo(has);
  }

  @Test
  void soAreNamespacesThatThisAccountMayMountIn() throws Exception {
    String userMountAndIpc = "libc.unshare(0x10000000 | 0x20000 | 0x8000000) == 0";
    String slaves = "libc.mount(None, b'/', None, ctypes.c_ulong(0x80000 | 0x4000), None) == 0";

    assertThat(OwnSharedMemory.isAvailable()).isEqualTo(holds(userMountAndIpc + " and " + slaves));
  }

  private static boolean holds(String condition) throws Exception {
    String script = "import ctypes; libc = ctypes.CDLL(None); print(" + condition + ")";
    Process python = new ProcessBuilder("python3", "-c", script).start();
    String answer = python.inputReader().readLine();
    assertThat(python.waitFor()).isZero();
    return Boolean.parseBoolean(answer);
  }
}
