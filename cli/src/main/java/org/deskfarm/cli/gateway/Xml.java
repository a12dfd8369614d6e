package org.deskfarm.cli.gateway;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/** The body of an answer: nested elements that hold text. */
final class Xml {
  private static final String NAMESPACE = " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"";

  private final StringBuilder text =
      new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>");
  private final Deque<String> open = new ArrayDeque<>();

  Xml(String root) {
    // Clients don't recognise an error that has the namespace.
    text.append('<').append(root).append(root.equals("Error") ? "" : NAMESPACE).append('>');
    open.push(root);
  }

  Xml begin(String name) {
    text.append('<').append(name).append('>');
    open.push(name);
    return this;
  }

  Xml end() {
    text.append("</").append(open.pop()).append('>');
    return this;
  }

  Xml add(String name, Object value) {
    return begin(name).text(value).end();
  }

  Xml text(Object value) {
    for (char next : value.toString().toCharArray()) {
      if (next == '&' || next == '<' || next == '>') {
        text.append("&#").append((int) next).append(';');
      } else {
        // XML has no way to write the others.
        text.append(next >= ' ' && next <= '\ufffd' ? next : '?');
      }
    }
    return this;
  }

  void send(Exchange exchange, int status) throws IOException {
    while (!open.isEmpty()) {
      end();
    }
    exchange.answer(status, "application/xml", text.toString());
  }
}
