package dev.deltaforge.lifecycle.codehash;

/**
 * A call whose effects are not copied into its caller's {@link MethodFlow}: it is recursive, lies
 * too deep, has too many targets or effects, or leads to a lambda. The caller uses these made-up
 * fields instead, and {@link Handovers} finds out later which of them matter to a step.
 *
 * <p>Operands are numbered from zero, the receiver first.
 */
record DeferredCall(Member call) {
  private static final String MADE_UP = "?";

  static boolean isMadeUp(Member field) {
    return field.descriptor().equals(MADE_UP);
  }

  /** The static field in which the caller leaves an operand. */
  Member operand(int number) {
    return field("operand " + number);
  }

  /** The field of an operand in which the call stores. */
  Member storedIn(int operand) {
    return field("stored in " + operand);
  }

  /** The field of an operand that the call returns. */
  Member returnedFrom(int operand) {
    return field("returned from " + operand);
  }

  /** The static field whose object the call returns. */
  Member returnedObject() {
    return field("returned");
  }

  /** Stands for the fields whose values the call returns, or stores in an operand. */
  Member fieldsRead() {
    return field("read");
  }

  private Member field(String role) {
    return new Member(call.owner(), role + " of " + call.selector(), MADE_UP);
  }
}
