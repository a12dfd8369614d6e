package org.deskfarm.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.GeneratorJob;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.format.wire.JavaProgram;
import org.deskfarm.format.wire.Program;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a job can reach of its surroundings. */
class LocalJobTest {
  public static final class Looker extends GeneratorJob {
    @Override
    public void generate(int task, int tasks, Emitter out) {
      reportProgress(0.4);
      try {
        Class.forName(parameter("class", "java.lang.String"));
      } catch (ClassNotFoundException e) {
        counter("missing").add(1);
      }
    }
  }

  @Test
  void aJobHasItsOwnLibrariesButNothingOfTheEngines() throws Exception {
    assertThat(missing("org.assertj.core.api.Assertions")).isZero();
    assertThat(missing("org.deskfarm.format.ObjectIds")).isOne();
    assertThat(missing("org.deskfarm.engine.TaskContext")).isOne();
  }

  @Test
  void aJobsWordOnItsProgressReachesWhoeverWatchesTheTask(@TempDir Path folder) throws Exception {
    var java = JavaProgram.newBuilder().setClassName(Looker.class.getName());
    Program program = Program.newBuilder().setJava(java).build();
    var context = new TaskContext(64 << 20);
    var _ =
        JavaTasks.run(
            new LocalWorkloads(folder).generator(program, 0, 0, 1),
            getClass().getClassLoader(),
            context);
    assertThat(context.progress()).isEqualTo(0.4);
  }

  private static long missing(String name) throws Exception {
    return LocalJob.of(Looker.class)
        .parameter("class", name)
        .run()
        .counters()
        .getOrDefault("missing", 0L);
  }
}
