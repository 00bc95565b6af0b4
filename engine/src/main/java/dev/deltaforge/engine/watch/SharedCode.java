package dev.deltaforge.engine.watch;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.Serializable;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says, by the methods on the stack, whether a costly map's function may leave what it reads for a
 * step. For example, both call a method that loads labels into a static field on first use. The
 * step then has the file's content although it never opens it.
 *
 * <p>It holds the hashes of {@link Fact}s that the job's bytecode shows. Part of the store's
 * format.
 */
public final class SharedCode implements Serializable {
  private static final long serialVersionUID = 1;

  /** With no facts, only a static initializer is suspected. */
  public static final SharedCode UNKNOWN = new SharedCode(List.of());

  /** That of a job which cannot be inspected, and so may share all that it reads. */
  public static final SharedCode ANY = new SharedCode(List.of(0L));

  private static final StackWalker STACK = StackWalker.getInstance(Option.RETAIN_CLASS_REFERENCE);

  /** What holds for a method. */
  public enum Fact {
    /** It is the job's own, and a step can call it. */
    REACHED,
    /** A step can call it, and it stores something that outlives the call. */
    KEEPS,
    /** The same for a library's method that stores only in an object, as a cache does. */
    CACHES,
    /** It sets what a step reads: a static field, or as an initializer all of its class. */
    LEAVES,
    /** A step can call it, and it looks at a field in which another method may keep something. */
    LOOKS,
    /** It calls something in a certain line, and the result may end up where a step gets it. */
    HANDS_ON;

    /** Takes a negative line for a class without line numbers. */
    public long about(String className, String method, int line) {
      return about(className, method + ":" + Math.max(-1, line));
    }

    /** Takes the binary name of the method's class. */
    public long about(String className, String method) {
      return Hashing.xxh3_64().hashCharsToLong(name() + " " + className + "." + method);
    }
  }

  enum Sharing {
    NONE,
    POSSIBLE,
    LIKELY,
    SHOWN
  }

  private final long[] facts;

  public SharedCode(Collection<Long> facts) {
    this.facts = facts.stream().mapToLong(Long::longValue).sorted().distinct().toArray();
  }

  public List<Long> facts() {
    return Arrays.stream(facts).boxed().toList();
  }

  boolean isEmpty() {
    return facts.length == 0;
  }

  /**
   * The stack of a helper thread does not show for whom it works. So its read counts if it runs
   * only code that a step can have it run.
   */
  Sharing ofThisCall(boolean isHelper) {
    Sharing sharing = Arrays.equals(facts, ANY.facts) ? Sharing.LIKELY : Sharing.NONE;
    // One cache's class may serve a step's loader and the function's, which are not the same.
    boolean stepsComeHere = true;
    boolean hasOwnLoader = false;
    for (StackFrame frame : STACK.walk(Stream::toList)) {
      Class<?> type = frame.getDeclaringClass();
      if (type.getClassLoader() instanceof JobClasses job && !ReadBridges.isBridge(type)) {
        stepsComeHere &= !job.isOwn(type) || holds(Fact.REACHED, frame);
        boolean keeps = holds(Fact.KEEPS, frame) || (hasOwnLoader && holds(Fact.CACHES, frame));
        if (holds(Fact.LEAVES, frame) || (stepsComeHere && keeps)) {
          return Sharing.SHOWN;
        }
        if ((stepsComeHere && holds(Fact.LOOKS, frame)) || handsOn(frame)) {
          sharing = Sharing.LIKELY;
        }
        hasOwnLoader |= job.isOwn(type);
      }
      if (frame.getMethodName().equals("<clinit>") && sharing == Sharing.NONE) {
        sharing = Sharing.POSSIBLE;
      }
    }
    return isHelper && hasOwnLoader && stepsComeHere ? Sharing.LIKELY : sharing;
  }

  private boolean handsOn(StackFrame frame) {
    long fact =
        Fact.HANDS_ON.about(frame.getClassName(), frame.getMethodName(), frame.getLineNumber());
    return Arrays.binarySearch(facts, fact) >= 0;
  }

  private boolean holds(Fact fact, StackFrame frame) {
    return Arrays.binarySearch(facts, fact.about(frame.getClassName(), frame.getMethodName())) >= 0;
  }
}
