package org.deskfarm.cli.gateway;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import java.net.URI;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** The request, keys and signature are the first example of Amazon's description of version 4. */
class SignaturesTest {
  private static final Instant THEN = Instant.parse("2013-05-24T00:00:00Z");

  private final Signatures keys =
      new Signatures("AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY");
  private final Headers headers = new Headers();

  SignaturesTest() {
    headers.set("Host", "examplebucket.s3.amazonaws.com");
    headers.set("Range", "bytes=0-9");
    headers.set("x-amz-date", "20130524T000000Z");
    headers.set(
        "x-amz-content-sha256", "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855");
    headers.set(
        "Authorization",
        "AWS4-HMAC-SHA256 Credential=AKIAIOSFODNN7EXAMPLE/20130524/us-east-1/s3/aws4_request,"
            + "SignedHeaders=host;range;x-amz-content-sha256;x-amz-date,"
            + "Signature=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41");
  }

  @Test
  void aSignedRequestPassesForAQuarterOfAnHour() {
    assertThatCode(() -> check("/test.txt", 899)).doesNotThrowAnyException();
    assertThatThrownBy(() -> check("/test.txt", 901)).hasMessageContaining("expired");
  }

  @Test
  void aSignatureIsGoodForNothingElse() {
    assertThatThrownBy(() -> check("/other.txt", 0)).hasMessageContaining("signature");
    assertThatThrownBy(() -> check("/test.txt?prefix=a", 0)).hasMessageContaining("signature");
    headers.set("Range", "bytes=0-99");
    assertThatThrownBy(() -> check("/test.txt", 0)).hasMessageContaining("signature");
    headers.remove("Authorization");
    assertThatThrownBy(() -> check("/test.txt", 0)).hasMessageContaining("Sign requests");
  }

  private void check(String target, long secondsLater) {
    keys.check(S3Request.of("GET", URI.create(target), headers), THEN.plusSeconds(secondsLater));
  }
}
