package org.deskfarm.core.jobs.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.junit.jupiter.api.Test;

final class JobStatesTest {
  private static final String SECRET = "Mrs Quill";

  @Test
  void othersSeeNoTextThatATaskOrItsOwnerWrote() {
    var job = JobStatus.newBuilder().setState(JobState.FAILED).setProgress(0.5);
    for (Message.Builder part : List.of(job, job.getStallBuilder(), job.getRecipeBuilder())) {
      for (FieldDescriptor field : part.getDescriptorForType().getFields()) {
        if (field.getType() == FieldDescriptor.Type.STRING) {
          part.setField(field, field.isRepeated() ? List.of(SECRET) : SECRET);
        }
      }
    }
    job.setUser("ann").clearWarning().getStallBuilder().clearAbsentPeers();
    job.getFiguresBuilder().putCounters(SECRET, 1);
    JobStatus shown = JobStates.forOthers(job.build()).build();
    assertThat(shown.toString()).doesNotContain(SECRET);
    assertThat(shown.getProgress()).isEqualTo(0.5);
    assertThat(shown.getStall().getObstacle()).contains("only ann");
  }
}
