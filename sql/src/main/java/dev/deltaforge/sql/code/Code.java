package dev.deltaforge.sql.code;

import dev.deltaforge.sql.plan.Type;

/** A Java expression of a type's boxed class, and whether it can be null. */
record Code(String java, Type type, boolean nullable) {
  /** Boxes a primitive. No double is -0.0, which a saved key would tell from 0.0. */
  static Code of(String java, Type type) {
    String value = type == Type.DOUBLE ? "(" + java + ") + 0.0" : java;
    return new Code("((%s) (%s))".formatted(type.java(), value), type, false);
  }

  static Code nullOf(Type type) {
    return new Code("((%s) null)".formatted(type.java()), type, true);
  }
}
