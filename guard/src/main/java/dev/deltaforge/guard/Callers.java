package dev.deltaforge.guard;

import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Tells whose code has called the JDK. The nearest frame outside the JDK decides, so the engine may
 * spill to a file beneath a job's function, and a job's function is guarded on any thread.
 */
final class Callers {
  /** A method reference, such as {@code Files::size}, leaves only a hidden frame. */
  private static final StackWalker STACK =
      StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES), 16);

  private static final ClassLoader PLATFORM = ClassLoader.getPlatformClassLoader();
  private static final ClassLoader ENGINE = Callers.class.getClassLoader();

  /** The JDK's reflection runs through classes that have loaders of these types. */
  private static final Set<String> REFLECTION =
      Set.of("jdk.internal.reflect.DelegatingClassLoader", "sun.reflect.misc.MethodUtil");

  /** The JDK's classes that only pass a setting on to their caller. */
  private static final String[] RELAYS = {
    "java.lang.System",
    "java.lang.Boolean",
    "java.lang.Integer",
    "java.lang.Long",
    "java.lang.ClassLoader",
    "java.lang.Process",
    "java.lang.invoke.",
    "java.lang.reflect.",
    "jdk.internal.reflect.",
    "sun.management.RuntimeImpl"
  };

  /** The JDK's classes that read the JVM's own set-up on first use, whoever is first. */
  private static final String[] SET_UP = {
    "jdk.internal.loader.BuiltinClassLoader",
    "jdk.internal.platform.",
    "java.net.InetAddress$HostsFile",
    "sun.font.",
    "sun.net.dns.",
    "sun.security.krb5.",
    "sun.security.provider.PolicyFile",
    "sun.security.ssl.TrustStoreManager"
  };

  /** The JDK's methods that work for no job. A file's mount is found by way of its parents. */
  private static final Set<String> OWN_WORK = Set.of("<clinit>", "findMountEntry");

  /** The loaders that jobs have made. The key is a loader's unnamed module, a final class. */
  private static final Map<Module, WeakReference<GuardedLoader>> MADE_BY_JOBS =
      Collections.synchronizedMap(new WeakHashMap<>());

  private Callers() {}

  /** Returns the loader of the job for which the JDK is working, or null. */
  static GuardedLoader job() {
    return STACK.walk(frames -> nearest(frames.iterator(), false));
  }

  /**
   * Returns the loader of the job that is itself asking, or null. The JDK caches the settings that
   * it reads, so a job's view of them would become the engine's too.
   */
  static GuardedLoader jobItself() {
    return STACK.walk(frames -> nearest(frames.iterator(), true));
  }

  /** Names the class that has called the constructor of an exception, from within its hook. */
  static String makerOfException() {
    return STACK.walk(
        frames ->
            frames
                .map(StackFrame::getDeclaringClass)
                .dropWhile(type -> !Throwable.class.isAssignableFrom(type))
                .dropWhile(Throwable.class::isAssignableFrom)
                .map(Class::getName)
                .findFirst()
                .orElse(""));
  }

  /** Puts a loader that is being constructed under its maker's guard. */
  static void adopt(ClassLoader made, GuardedLoader maker) {
    MADE_BY_JOBS.put(made.getUnnamedModule(), new WeakReference<>(maker));
  }

  /** Describes where the job is: its own line, and the library's if that is where it asks. */
  static String place() {
    List<StackFrame> frames =
        STACK.walk(
            all ->
                all.filter(frame -> ownerOf(frame.getDeclaringClass().getClassLoader()) != null)
                    .toList());
    List<StackFrame> lines =
        frames.stream().filter(f -> !f.getDeclaringClass().isHidden()).toList();
    if (lines.isEmpty()) {
      return frames.isEmpty()
          ? ""
          : ", by a method reference in "
              + frames.get(0).getDeclaringClass().getNestHost().getName();
    }
    // The engine calls the job's own code, so the outermost frame is no library's.
    String own = organizationOf(lines.get(lines.size() - 1));
    StackFrame line = lines.stream().filter(f -> organizationOf(f).equals(own)).findFirst().get();
    return ", at "
        + describe(line)
        + (line.equals(lines.get(0)) ? "" : ", through " + describe(lines.get(0)));
  }

  private static GuardedLoader nearest(Iterator<StackFrame> frames, boolean onlyRelays) {
    boolean inRule = true;
    while (frames.hasNext()) {
      StackFrame frame = frames.next();
      Class<?> type = frame.getDeclaringClass();
      ClassLoader loader = type.getClassLoader();
      if (inRule && loader == ENGINE) {
        continue;
      }
      inRule = false;
      if (loader != null
          && loader != PLATFORM
          && !REFLECTION.contains(loader.getClass().getName())) {
        return ownerOf(loader);
      }
      if ((onlyRelays ? !isAmong(RELAYS, type) : isAmong(SET_UP, type))
          || OWN_WORK.contains(frame.getMethodName())) {
        return null;
      }
    }
    return null;
  }

  /** Returns the job's loader that is this one or has made it, or null. */
  static GuardedLoader ownerOf(ClassLoader loader) {
    if (loader == null || loader == ENGINE) {
      return null;
    } else if (loader instanceof GuardedLoader job) {
      return job;
    }
    WeakReference<GuardedLoader> maker = MADE_BY_JOBS.get(loader.getUnnamedModule());
    return maker == null || REFLECTION.contains(loader.getClass().getName()) ? null : maker.get();
  }

  private static boolean isAmong(String[] prefixes, Class<?> type) {
    for (String prefix : prefixes) {
      if (type.getName().startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  private static String organizationOf(StackFrame frame) {
    return frame.getDeclaringClass().getPackageName().replaceFirst("^([^.]*\\.[^.]*)\\..*", "$1");
  }

  private static String describe(StackFrame frame) {
    return new StackTraceElement(
            frame.getClassName(), frame.getMethodName(), frame.getFileName(), frame.getLineNumber())
        .toString();
  }
}
