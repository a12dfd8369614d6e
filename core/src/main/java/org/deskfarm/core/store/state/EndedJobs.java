package org.deskfarm.core.store.state;

import com.google.protobuf.ByteString;
import java.util.List;

/** The reports of jobs, as a backup has them: each a serialised JobImage. */
public interface EndedJobs {
  List<ByteString> images();

  long lastJob();

  /** New jobs are to be numbered after a backup's. */
  void goOnFrom(long lastJob);

  /** Refuses, and enters none, unless all can be read. None takes the place of another. */
  void enter(List<ByteString> images);
}
