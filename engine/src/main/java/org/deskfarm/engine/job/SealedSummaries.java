package org.deskfarm.engine.job;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.Digests;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.wire.GroupSummary;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure;

/** Summaries travel through the coordinator's log, which must hold no record in the clear. */
final class SealedSummaries {
  /** They have a key of their own, since a chunk of the output may have the same id. */
  private static final ByteString PURPOSE = ByteString.copyFromUtf8("summary");

  private SealedSummaries() {}

  /** {@code number} counts the task's summaries. */
  static GroupSummary seal(Task task, int number, ByteString group, byte[] content) {
    long id = task.getAttempt() + number;
    var summary =
        GroupSummary.newBuilder().setGroup(group).setId(id).setDigest(digest(task, group, content));
    var sealed = new ObjectBuffer(content.length);
    try {
      var writer = new ObjectWriter(id, key(task), sealed).compress(false);
      writer.write(content, 0, content.length);
      writer.endSection();
      writer.finish();
    } catch (IOException e) {
      throw TaskException.of(e);
    }
    return summary.setSealed(ByteString.copyFrom(sealed.bytes())).build();
  }

  static byte[] open(Task task, GroupSummary summary) {
    var sealed = ByteSource.of(ByteBuffer.wrap(summary.getSealed().toByteArray()));
    try {
      byte[] content =
          SectionReader.ofObject(summary.getId(), key(task), 0, sealed, summary.getSealed().size())
              .readAll();
      if (digest(task, task.getReduce().getSplitGroups(0), content) != summary.getDigest()) {
        throw new IOException("it is not what was summarized");
      }
      return content;
    } catch (IOException e) {
      throw new TaskException(
          TaskFailure.newBuilder()
              .setBlame(TaskFailure.Blame.CORRUPTION)
              .setMessage("A segment's summary is damaged: " + e.getMessage())
              .setDamagedObject(summary.getId())
              .build(),
          e);
    }
  }

  private static byte[] key(Task task) {
    return task.getKey().concat(PURPOSE).toByteArray();
  }

  private static long digest(Task task, ByteString group, byte[] content) {
    MessageDigest digest = Digests.sha256();
    digest.update(key(task));
    digest.update(group.toByteArray());
    return ByteBuffer.wrap(digest.digest(content)).getLong();
  }
}
