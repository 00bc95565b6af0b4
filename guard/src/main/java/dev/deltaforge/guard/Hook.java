package dev.deltaforge.guard;

import java.util.List;
import java.util.function.BinaryOperator;

/**
 * A call of a rule, to be added to some methods of the JDK.
 *
 * @param owner the name of the methods' class
 * @param methods the methods' names. This JDK must have at least one of them
 * @param descriptor what the methods' descriptors begin with
 * @param effect what becomes of the rule's result
 * @param slots the local variables that the rule is given. Slot 0 of an instance method is {@code
 *     this}. Each holds an object or an {@code int}
 */
record Hook(
    String owner,
    List<String> methods,
    String descriptor,
    Effect effect,
    List<Integer> slots,
    Rule rule) {

  /** What a rule returns to let the JDK's method go on unchanged. */
  static final Object PROCEED = new Object();

  enum Effect {
    /** The method returns the rule's result at once. One that returns a primitive goes on. */
    ANSWER,
    /** The method goes on, with the rule's result in the first of the slots. */
    REPLACE,
    /** The rule is called as the method returns, unless it throws. The result is ignored. */
    AFTERWARDS
  }

  /**
   * Takes the values of the slots, and null for each that the hook lacks. More than two come as one
   * array.
   */
  interface Rule extends BinaryOperator<Object> {}
}
