package org.deskfarm.core.coordinator;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.deskfarm.core.env.SnapshotParts;
import org.deskfarm.format.wire.CoordinatorImage;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.Winner;

/**
 * Serialises a {@link CoordinatorImage} into parts that are to be read end to end. A large job's
 * winners are nearly all of it, so each of those is left until its part is read.
 */
final class ImageParts {
  private final SnapshotParts.Builder parts = new SnapshotParts.Builder(ByteString.EMPTY);

  private ImageParts() {}

  static SnapshotParts of(CoordinatorImage image) {
    var out = new ImageParts();
    out.add(image.toBuilder().clearJobs().build().toByteArray());
    image.getJobsList().forEach(out::add);
    return out.parts.build();
  }

  /** Protobuf takes a message's fields in any order, so the winners can come last. */
  private void add(JobImage job) {
    add(startOfJob(job.getSerializedSize()));
    add(job.toBuilder().clearWinners().build().toByteArray());
    for (Winner winner : job.getWinnersList()) {
      Supplier<ByteString> field =
          () -> JobImage.newBuilder().addWinners(winner).build().toByteString();
      if (winner.getSerializedSize() < SnapshotParts.PART_BYTES) {
        parts.addLater(winner.getSerializedSize(), field);
      } else {
        add(field.get().toByteArray());
      }
    }
  }

  private void add(byte[] bytes) {
    for (int from = 0; from < bytes.length; from += SnapshotParts.PART_BYTES) {
      ByteString piece =
          UnsafeByteOperations.unsafeWrap(
              bytes, from, Math.min(bytes.length - from, SnapshotParts.PART_BYTES));
      parts.addLater(piece.size(), () -> piece);
    }
  }

  private static byte[] startOfJob(int size) {
    int field = CoordinatorImage.JOBS_FIELD_NUMBER;
    byte[] start = new byte[CodedOutputStream.computeUInt32Size(field, size)];
    var out = CodedOutputStream.newInstance(start);
    try {
      out.writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      out.writeUInt32NoTag(size);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return start;
  }
}
