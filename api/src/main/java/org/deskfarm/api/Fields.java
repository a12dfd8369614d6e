package org.deskfarm.api;

/** Declares a job's next field. */
public final class Fields extends NumberFields {
  Fields(Schema schema, Schema.Role role) {
    super(schema, role, false);
  }

  public TextField textField() {
    return schema.add(role, new TextField(schema.size()));
  }
}
