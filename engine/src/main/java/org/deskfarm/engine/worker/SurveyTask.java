package org.deskfarm.engine.worker;

import java.io.IOException;
import java.util.Base64;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.output.PartWriter;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/** A map of the job that finds the schemas of files which were stored without any. */
final class SurveyTask {
  private SurveyTask() {}

  static TaskOutput run(Workload workload, TaskContext context) throws IOException {
    var part = new PartWriter(workload);
    List<Source> sources = Source.ofSplits(workload);
    long rows = 0;
    for (int done = 0; done < sources.size(); done++) {
      context.progress((double) done / sources.size());
      Source source = sources.get(done);
      FileSchema schema = FileSchema.judge(source, workload.getTask().getProgram().getText());
      part.write(Base64.getEncoder().encode(schema.found(source.path()).toByteArray()));
      part.write('\n');
      rows += schema.summary().getRows();
    }
    return TaskOutput.newBuilder()
        .addAllChunks(part.finish())
        .setLinesDigest(part.linesDigest())
        .setWholeLines(part.wholeLines())
        .setInputRecords(rows)
        .setOutputRecords(sources.size())
        .build();
  }
}
