package org.deskfarm.core.jobs.state;

import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.StreamingProgram;
import org.deskfarm.format.wire.SubmitJob;

/**
 * The variables in which Hadoop tells a script about its job. They are added to each task and not
 * kept in the program, so that the same program under another name is still the same.
 */
final class ScriptFacts {
  /** Linux starts no process with a longer variable than 128 KB. */
  private static final int MAX_LENGTH = 30_000;

  private ScriptFacts() {}

  static Program programOf(SubmitJob job, int splits) {
    if (!job.getProgram().hasStreaming()) {
      return job.getProgram();
    }
    Program.Builder program = job.getProgram().toBuilder();
    StreamingProgram.Builder script = program.getStreamingBuilder();
    String inputs = String.join(",", job.getInputsList());
    put(script, job.getName(), "mapreduce_job_name", "mapred_job_name");
    put(script, Integer.toString(splits), "mapreduce_job_maps", "mapred_map_tasks");
    put(script, inputs, "mapreduce_input_fileinputformat_inputdir", "mapred_input_dir");
    put(
        script,
        job.getOutput(),
        "mapreduce_output_fileoutputformat_outputdir",
        "mapred_output_dir");
    return program.build();
  }

  private static void put(StreamingProgram.Builder script, String value, String... names) {
    for (String name : names) {
      if (!script.containsEnvironment(name) && value.length() <= MAX_LENGTH) {
        script.putEnvironment(name, value.replace("\0", ""));
      }
    }
  }
}
