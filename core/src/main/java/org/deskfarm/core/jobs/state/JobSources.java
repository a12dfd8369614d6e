package org.deskfarm.core.jobs.state;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.format.wire.SubmitJob;

/** The stored files that a job reads or ships, each by its start, which no move changes. */
public final class JobSources {
  private JobSources() {}

  public static LongStream of(SubmitJob spec, Stream<FileList> inputs) {
    return LongStream.concat(
        inputs.flatMapToLong(FileList::starts),
        spec.getShippedList().stream()
            .flatMap(file -> file.getCopiedFromList().stream())
            .mapToLong(Long::longValue));
  }
}
