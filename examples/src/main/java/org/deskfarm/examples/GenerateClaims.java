package org.deskfarm.examples;

import org.deskfarm.api.Emitter;
import org.deskfarm.api.GeneratorJob;
import org.deskfarm.api.Output;

/**
 * Has the peers write {@link Claims} straight into the store, one file for each task. Run it with
 * no reducers. Its parameters are {@code size}, in bytes, and {@code seed}.
 */
public final class GenerateClaims extends GeneratorJob {
  @Override
  public void generate(int task, int tasks, Emitter out) {
    var claims = new Claims(longParameter("seed", 1), longParameter("size", 1_000_000_000), tasks);
    Output file = out.output();
    claims.write(task, row -> file.append(row).endLine());
  }
}
