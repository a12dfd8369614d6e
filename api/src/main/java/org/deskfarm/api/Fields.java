package org.deskfarm.api;

/** Declares a job's next field. */
public final class Fields extends NumberFields {
  Fields(Schema schema, Schema.Role role) {
    super(schema, role, false);
  }

  public TextField textField() {
    return schema.add(role, new TextField(schema.size()));
  }

  /** For a value only. */
  public SumField sumField() {
    if (role != Schema.Role.VALUE) {
      throw new IllegalStateException("A sum can't be part of a key: declare it with value().");
    }
    return schema.add(role, new SumField(schema.size()));
  }
}
