package com.palomarseats.packlog;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** An immutable operation with its arguments. {@link Events} has the subclasses. */
public abstract class Event implements Cloneable {
  enum Kind { SALE, LOOKUP, ADMINISTRATION }

  final String operation;
  final Kind kind;
  private Map<String, Object> fields = new LinkedHashMap<>();

  Event(String operation, Kind kind) {
    this.operation = operation;
    this.kind = kind;
    fields.put("operation", operation);
  }

  final void setField(String name, Object value) {
    fields.put(name, Objects.requireNonNull(value, name));
  }

  final Event copyWithField(String name, Object value) {
    try {
      Event copy = (Event) clone();
      copy.fields = new LinkedHashMap<>(fields);
      copy.setField(name, value);
      return copy;
    } catch (CloneNotSupportedException error) {
      throw new AssertionError(error);
    }
  }

  final Map<String, Object> getFields() {
    return fields;
  }

  @Override
  public final boolean equals(Object other) {
    return other instanceof Event event && fields.equals(event.fields);
  }

  @Override
  public final int hashCode() {
    return fields.hashCode();
  }

  @Override
  public final String toString() {
    return fields.toString();
  }
}
