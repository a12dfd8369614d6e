package org.deskfarm.core.jobs.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.util.Collection;
import java.util.HexFormat;
import java.util.OptionalLong;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;

/** The digests by which two runs are compared. */
public final class JobDigests {
  private JobDigests() {}

  /**
   * Of the shipped files, and the class or the commands with their environment; or of a statement.
   */
  public static String code(SubmitJob job) {
    Program program = job.getProgram();
    var code = SubmitJob.newBuilder();
    code.getProgramBuilder()
        .setStreaming(program.getStreaming())
        .putParameters("class", program.getJava().getClassName());
    if (program.hasQuery()) {
      code.getProgramBuilder()
          .getQueryBuilder()
          .setStatementDigest(program.getQuery().getStatementDigest());
    }
    for (ShippedFile file : job.getShippedList()) {
      code.addShipped(file.toBuilder().clearPath().clearManifest().clearCopiedFrom());
    }
    return HexFormat.of().formatHex(sha256(code.build()).toByteArray());
  }

  /** Empty if any part was written by release 0.1.0, which made no digest. */
  static OptionalLong output(Collection<Winner> parts) {
    return parts.stream().allMatch(part -> part.getOutput().hasLinesDigest())
        ? OptionalLong.of(parts.stream().mapToLong(part -> part.getOutput().getLinesDigest()).sum())
        : OptionalLong.empty();
  }

  public static ByteString sha256(Message... parts) {
    try {
      var digest = Digests.sha256();
      var out =
          CodedOutputStream.newInstance(
              new DigestOutputStream(OutputStream.nullOutputStream(), digest));
      // Parameters are a map, whose order is otherwise as it was typed.
      out.useDeterministicSerialization();
      for (Message part : parts) {
        out.writeMessageNoTag(part);
      }
      out.flush();
      return ByteString.copyFrom(digest.digest());
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }
}
