package dev.deltaforge.sql;

/** A Java expression of a type's boxed class, and whether it can be null. */
record Code(String java, Type type, boolean nullable) {
  /**
   * Boxes a primitive. No double is -0.0, which a saved key would tell from 0.0. A truth value is
   * no constant to Java, since ecj 3.42 makes bad bytecode of a boxed one that is negated in a
   * branch.
   */
  static Code of(String java, Type type) {
    if (java.equals("true") || java.equals("false")) {
      return new Code(java.equals("true") ? "Boolean.TRUE" : "Boolean.FALSE", type, false);
    }
    String value = type == Type.DOUBLE ? "(" + java + ") + 0.0" : java;
    return new Code("((%s) (%s))".formatted(type.java(), value), type, false);
  }

  /** Returns null in its place if a test holds. */
  Code unless(String test) {
    return new Code("(%s ? %s : %s)".formatted(test, nullOf(type), java), type, true);
  }

  @Override
  public String toString() {
    return java;
  }

  static Code nullOf(Type type) {
    return new Code("((%s) null)".formatted(type.java()), type, true);
  }
}
