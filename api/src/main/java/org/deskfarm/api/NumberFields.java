package org.deskfarm.api;

/** Declares a job's next field, as one of the types that can be sorted in either direction. */
public sealed class NumberFields permits Fields {
  final Schema schema;
  final Schema.Role role;
  private final boolean descending;

  NumberFields(Schema schema, Schema.Role role, boolean descending) {
    this.schema = schema;
    this.role = role;
    this.descending = descending;
  }

  public LongField longField() {
    return schema.add(role, new LongField(schema.size(), descending));
  }

  public DoubleField doubleField() {
    return schema.add(role, new DoubleField(schema.size(), descending, role != Schema.Role.VALUE));
  }

  public DateField dateField() {
    return schema.add(role, new DateField(schema.size(), descending));
  }
}
