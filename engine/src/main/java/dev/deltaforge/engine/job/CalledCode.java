package dev.deltaforge.engine.job;

import dev.deltaforge.api.Job;
import java.lang.invoke.MethodHandleInfo;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.objectweb.asm.Type;

/**
 * Hashes the code in a job's jars that one function can call, by rapid type analysis: a method
 * counts if it is called by name, or if it overrides one that is and its class has an instance.
 *
 * <p>A static initializer counts if one of its fields is read. It does not follow reflection. A
 * needless change of this hash costs a call for every value, while a missed one only keeps answers
 * that the function once gave.
 */
final class CalledCode {
  private final JarClasses classes;
  private final Set<JarClasses.Member> reached = new HashSet<>();
  private final Deque<JarClasses.Member> unread = new ArrayDeque<>();
  private final Set<String> instantiated = new HashSet<>();
  private final Set<String> initialized = new HashSet<>();
  private final Set<String> variablesOf = new HashSet<>();

  /** The names with descriptors of the methods that may be called on any instance. */
  private final Set<String> called = new HashSet<>();

  /** By name with descriptor, the methods of instantiated classes that nothing has called yet. */
  private final Map<String, Set<JarClasses.Member>> uncalled = new HashMap<>();

  CalledCode(JobLoader jars) {
    classes = new JarClasses(jars);
  }

  /**
   * Includes the code of an object that the function is or holds. Returns a name for its class that
   * does not depend on how many other lambdas the job has.
   */
  String include(Class<?> type) {
    Optional<MethodHandleInfo> lambda = Lambdas.methodOf(type);
    if (lambda.isEmpty()) {
      instantiate(Type.getInternalName(type));
      return ValueHasher.nameOf(type);
    }
    MethodHandleInfo target = lambda.get();
    String owner = Type.getInternalName(target.getDeclaringClass());
    String descriptor = target.getMethodType().toMethodDescriptorString();
    JarClasses.Member method = new JarClasses.Member(owner, target.getName(), descriptor);
    call(method);
    return owner + classes.stableName(method);
  }

  /** Returns the hash of all that the included code can reach, in whatever order it was met. */
  long hash() {
    long sum = 0;
    while (!unread.isEmpty()) {
      JarClasses.Body body = classes.read(unread.remove());
      sum += body.hash();
      body.calls().forEach(this::call);
      body.staticsOf().forEach(this::initialize);
      body.variablesOf().forEach(type -> variablesOf.add(type.replace('/', '.')));
    }
    return sum;
  }

  /** After {@link #hash}, returns the classes with a static field that is read and not final. */
  Set<String> classesOfVariables() {
    return variablesOf;
  }

  private void call(JarClasses.Member method) {
    if (method.name().equals("<init>")) {
      instantiate(method.owner());
      reach(method);
      return;
    }
    classes.withSupertypes(method.owner()).forEach(type -> reach(method.in(type)));
    if (!classes.isSynthetic(method)) {
      callOnAnyInstance(method.signature());
    }
  }

  private void callOnAnyInstance(String signature) {
    if (called.add(signature)) {
      uncalled.getOrDefault(signature, Set.of()).forEach(this::reach);
    }
  }

  private void instantiate(String type) {
    if (!classes.has(type) || !instantiated.add(type)) {
      return;
    }
    for (String supertype : classes.withSupertypes(type)) {
      for (JarClasses.Member method : classes.methodsOf(supertype)) {
        if (called.contains(method.signature())) {
          reach(method);
        } else {
          uncalled.computeIfAbsent(method.signature(), name -> new HashSet<>()).add(method);
        }
      }
      if (!classes.has(supertype)) {
        expectCallbacksFrom(supertype);
      }
    }
  }

  /** The JDK's code is not read, so it may call any method that one of its types declares. */
  private void expectCallbacksFrom(String outsideType) {
    try {
      Class<?> type =
          Class.forName(outsideType.replace('/', '.'), false, Job.class.getClassLoader());
      for (Method method : type == Job.class ? new Method[0] : type.getMethods()) {
        callOnAnyInstance(method.getName() + Type.getMethodDescriptor(method));
      }
    } catch (ClassNotFoundException | LinkageError ignored) {
      // It belongs to an optional library that is absent, and so calls nothing.
    }
  }

  private void initialize(String type) {
    if (initialized.add(type)) {
      classes
          .withSupertypes(type)
          .forEach(it -> reach(new JarClasses.Member(it, "<clinit>", "()V")));
    }
  }

  private void reach(JarClasses.Member method) {
    if (classes.methodsOf(method.owner()).contains(method) && reached.add(method)) {
      unread.add(method);
    }
  }
}
