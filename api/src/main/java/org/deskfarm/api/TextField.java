package org.deskfarm.api;

/** Text, or any bytes. As a key it compares byte by byte, which for UTF-8 is code point order. */
public final class TextField extends Field {
  TextField(int index) {
    super(index, false);
  }
}
