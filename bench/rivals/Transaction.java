/**
 * Parses a line of the claims without allocating, for both rivals.
 *
 * <p>It takes short cuts that deskfarm may not: it checks nothing, and it knows a note's second
 * line only by its having fewer than ten commas, which holds for generated claims.
 */
final class Transaction {
  /** Ids must fit in this many bits, so that one number orders a claim's transactions. */
  static final int ID_BITS = 40;

  long id;
  long policy;
  long claim;
  int lossYear;
  long order;
  long paid;
  long reserve;

  private byte[] line;
  private int length;
  private int at;

  /** Returns false for a header, or for the rest of a note. */
  boolean parse(byte[] bytes, int size) {
    line = bytes;
    length = size;
    at = 0;
    id = number();
    at++;
    policy = number();
    claim = number();
    if (at + 22 > length || line[at + 10] != ',' || line[at + 21] != ',') {
      return false;
    }
    lossYear = digits(at, 4);
    long day = (digits(at + 11, 4) * 13L + digits(at + 16, 2)) * 32 + digits(at + 19, 2);
    order = day << ID_BITS | id;
    at += 22;
    for (int commas = 0; commas < 3 && at < length; at++) {
      commas += line[at] == ',' ? 1 : 0;
    }
    paid = number();
    reserve = number();
    return at <= length;
  }

  private long number() {
    boolean negative = at < length && line[at] == '-';
    long value = 0;
    for (at += negative ? 1 : 0; at < length && line[at] != ','; at++) {
      value = 10 * value + line[at] - '0';
    }
    at++;
    return negative ? -value : value;
  }

  private int digits(int from, int count) {
    int value = 0;
    for (int i = from; i < from + count; i++) {
      value = 10 * value + line[i] - '0';
    }
    return value;
  }
}
