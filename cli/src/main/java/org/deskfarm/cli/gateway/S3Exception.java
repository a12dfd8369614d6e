package org.deskfarm.cli.gateway;

/** A refusal, with the status and code that S3 would give. */
final class S3Exception extends RuntimeException {
  private static final long serialVersionUID = 1;

  static final String DENIED = "AccessDenied";

  final int status;
  final String code;

  S3Exception(int status, String code, String message) {
    super(message, null, false, false);
    this.status = status;
    this.code = code;
  }

  static S3Exception invalid(String message) {
    return new S3Exception(400, "InvalidArgument", message);
  }

  static S3Exception denied(String message) {
    return new S3Exception(403, DENIED, message);
  }

  static S3Exception changed(String message) {
    return new S3Exception(412, "PreconditionFailed", message);
  }
}
