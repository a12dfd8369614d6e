package org.deskfarm.format.declared;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.GivenToken;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.TableToken;

/** The digests by which a table knows a statement again. They are stored, so they can't change. */
public final class TokenDigests {
  private TokenDigests() {}

  /** Of a statement's text and parameters, as its job's history has it. */
  public static ByteString fingerprint(ByteString statement, ByteString parameters) {
    QueryPlan both =
        QueryPlan.newBuilder()
            .setStatementDigest(statement)
            .setParametersDigest(parameters)
            .build();
    var digest = Digests.sha256();
    digest.update((byte) both.getSerializedSize());
    return ByteString.copyFrom(digest.digest(both.toByteArray()));
  }

  public static TableToken.Builder of(String user, GivenToken given) {
    return of(
        user,
        given.getToken(),
        fingerprint(given.getStatementDigest(), given.getParametersDigest()));
  }

  /** The same under any token, and with any parameters. */
  public static long making(String user, ByteString statement) {
    return Digests.of(HexFormat.of().formatHex(statement.toByteArray()) + user);
  }

  /** The token is mixed into both, so a table's readers can't test guesses at the text alone. */
  public static TableToken.Builder of(String user, String token, ByteString fingerprint) {
    String own = user + "\n" + token;
    return TableToken.newBuilder()
        .setId(Digests.of(own))
        .setStatement(Digests.of(HexFormat.of().formatHex(fingerprint.toByteArray()) + own));
  }
}
