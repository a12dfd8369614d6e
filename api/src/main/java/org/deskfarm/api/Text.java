package org.deskfarm.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A view of UTF-8 bytes, ordered as unsigned bytes. One that the engine hands to a job has bytes of
 * its own, and may be kept.
 */
public final class Text implements Comparable<Text> {
  private static final byte[] EMPTY = {};
  private static final char REPLACEMENT = 0xFFFD;

  private byte[] bytes = EMPTY;
  private int offset;
  private int length;

  /** It is a value of a record, and not something that the job has composed. */
  boolean isValue;

  /** An empty text. */
  public Text() {}

  private Text(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
  }

  public static Text of(String string) {
    return new Text().set(string);
  }

  /** Points this view at some bytes, without copying them. */
  public Text wrap(byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
    isValue = false;
    return this;
  }

  /** Points this view at the same bytes as another. */
  public Text wrap(Text other) {
    boolean ofValue = other.isValue;
    wrap(other.bytes, other.offset, other.length).isValue = ofValue;
    return this;
  }

  /** Marks this as a record's value, in which {@link Output#append(Text)} refuses line breaks. */
  public Text asValue() {
    isValue = true;
    return this;
  }

  public Text set(String string) {
    byte[] encoded = string.getBytes(UTF_8);
    return wrap(encoded, 0, encoded.length);
  }

  /** A text with bytes of its own. */
  public Text copy() {
    return copy(isValue);
  }

  Text copy(boolean asValue) {
    Text copy = new Text(toByteArray(), 0, length);
    copy.isValue = asValue;
    return copy;
  }

  public byte[] toByteArray() {
    return Arrays.copyOfRange(bytes, offset, offset + length);
  }

  /** The array that this view lies in, from {@link #offset()}. Don't change it. */
  public byte[] bytes() {
    return bytes;
  }

  public int offset() {
    return offset;
  }

  /** The length in bytes. */
  public int length() {
    return length;
  }

  public boolean isEmpty() {
    return length == 0;
  }

  public byte byteAt(int index) {
    return bytes[offset + Objects.checkIndex(index, length)];
  }

  /** The runs between ASCII white space. They are views of this text's bytes. */
  public Iterable<Text> words() {
    return () -> new Words(bytes, offset, offset + length);
  }

  @Override
  public int compareTo(Text other) {
    return Arrays.compareUnsigned(
        bytes, offset, offset + length, other.bytes, other.offset, other.offset + other.length);
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Text other
        && Arrays.equals(
            bytes, offset, offset + length, other.bytes, other.offset, other.offset + other.length);
  }

  @Override
  public int hashCode() {
    int hash = 1;
    for (int i = offset; i < offset + length; i++) {
      hash = 31 * hash + bytes[i];
    }
    return hash;
  }

  /**
   * Decodes the bytes.
   *
   * @throws BadRecordException if they aren't UTF-8, since replacing them would merge distinct keys
   */
  @Override
  public String toString() {
    String string = new String(bytes, offset, length, UTF_8);
    if (string.indexOf(REPLACEMENT) >= 0) {
      requireUtf8(string);
    }
    return string;
  }

  private void requireUtf8(String shown) {
    try {
      UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length));
    } catch (CharacterCodingException e) {
      throw new BadRecordException(
          BadRecordException.quote(shown)
              + " is not UTF-8; name the file's encoding, as in --encoding windows-1252");
    }
  }

  private static final class Words implements Iterator<Text> {
    private final byte[] bytes;
    private final int end;
    private int position;

    Words(byte[] bytes, int start, int end) {
      this.bytes = bytes;
      this.position = start;
      this.end = end;
    }

    @Override
    public boolean hasNext() {
      while (position < end && isSpace(bytes[position])) {
        position++;
      }
      return position < end;
    }

    @Override
    public Text next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      int start = position;
      int stop = start + 1;
      while (stop < end && !isSpace(bytes[stop])) {
        stop++;
      }
      position = stop;
      return new Text(bytes, start, stop - start);
    }

    private static boolean isSpace(byte b) {
      return b <= ' ' && (b == ' ' || (b >= '\t' && b <= '\r'));
    }
  }
}
