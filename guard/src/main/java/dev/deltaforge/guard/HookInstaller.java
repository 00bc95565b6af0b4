package dev.deltaforge.guard;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.invoke.MethodHandles;
import java.security.ProtectionDomain;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Adds all hooks to the running JDK. If one is missing, the process runs no job. */
final class HookInstaller {
  private static final String SUPPORTED =
      "Use Java 17 or 25 on a Unix system, with the modules java.instrument and jdk.unsupported.";

  // Both are guarded by the class.
  private static boolean hasTried;
  private static Throwable failure;

  private HookInstaller() {}

  static synchronized void install() {
    if (!hasTried) {
      Instrumentation jvm = instrumentation();
      refuseClassArchive(jvm);
      hasTried = true;
      try {
        addHooks(jvm);
      } catch (ReflectiveOperationException
          | UnmodifiableClassException
          | RuntimeException
          | Error e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw cannotGuard(failure, SUPPORTED);
    }
  }

  private static Instrumentation instrumentation() {
    try {
      return AgentLoader.load();
    } catch (IOException e) {
      throw cannotGuard(e, "Make room in the folder for temporary files.");
    } catch (Throwable e) {
      throw cannotGuard(e, SUPPORTED);
    }
  }

  /**
   * Once any class is redefined, the JVM rebuilds each archived class's method table as it loads
   * it, even from a superclass that another thread is just linking. A call may then reach the wrong
   * method. The JDK's own archive is safe. See journal/class-archives.md.
   */
  private static void refuseClassArchive(Instrumentation jvm) {
    String[] options;
    try {
      open(jvm, Object.class.getModule(), "jdk.internal.misc");
      options =
          (String[])
              Class.forName("jdk.internal.misc.VM").getMethod("getRuntimeArguments").invoke(null);
    } catch (ReflectiveOperationException e) {
      throw cannotGuard(e, SUPPORTED);
    }
    for (String option : options == null ? new String[0] : options) {
      if (option.startsWith("-XX:SharedArchiveFile=") || option.startsWith("-XX:AOTCache=")) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            "Cannot guard a job in a JVM with an archive of classes, so none was run. Remove %s from Java's options."
                .formatted(option));
      }
    }
  }

  private static void addHooks(Instrumentation jvm)
      throws ReflectiveOperationException, UnmodifiableClassException {
    List<Hook> hooks = Hooks.all();
    defineBridge(jvm, hooks);
    // Loading and linking these reads files and properties, which would call them again.
    Callers.job();
    Callers.jobItself();
    MethodHandles.lookup().ensureInitialized(GuardedLoader.class);
    MethodHandles.lookup().ensureInitialized(PropertyRules.class);
    MethodHandles.lookup().ensureInitialized(DefaultsRules.class);
    MethodHandles.lookup().ensureInitialized(PlugInRules.class);
    MethodHandles.lookup().ensureInitialized(OwnPaths.class);
    MethodHandles.lookup().ensureInitialized(MachineFaults.class);
    MethodHandles.lookup().ensureInitialized(Scratch.class);
    open(jvm, Object.class.getModule(), "sun.nio.fs");
    ModuleLayer.boot()
        .findModule("java.desktop")
        .ifPresent(it -> open(jvm, it, "javax.imageio.spi"));

    Set<Class<?>> owners = new HashSet<>();
    for (Hook hook : hooks) {
      owners.add(linked(hook.owner()));
    }
    HookWriter writer = new HookWriter(hooks);
    ClassFileTransformer transformer =
        new ClassFileTransformer() {
          @Override
          public byte[] transform(
              ClassLoader loader,
              String name,
              Class<?> type,
              ProtectionDomain domain,
              byte[] bytes) {
            return owners.contains(type) ? writer.addHooks(type.getName(), bytes) : null;
          }
        };
    jvm.addTransformer(transformer, true);
    try {
      jvm.retransformClasses(owners.toArray(new Class<?>[0]));
    } finally {
      // While there is a transformer, the JVM reads the file of every class, archived or not.
      jvm.removeTransformer(transformer);
    }
    // The JVM swallows what a transformer throws.
    if (!writer.missing().isEmpty()) {
      throw new NoSuchMethodException(String.join(", ", writer.missing()));
    }
  }

  /**
   * The JVM garbles a class that another thread links while it is being transformed (JDK-8277444).
   * Reflection links a class, and does not initialize it.
   */
  private static Class<?> linked(String name) throws ClassNotFoundException {
    Class<?> type = Class.forName(name, false, ClassLoader.getPlatformClassLoader());
    var unused = type.getConstructors();
    return type;
  }

  /** A jar on the boot class path would do too, but the JVM would then drop its class archive. */
  private static void defineBridge(Instrumentation jvm, List<Hook> hooks)
      throws ReflectiveOperationException {
    open(jvm, Object.class.getModule(), "java.lang");
    Class<?> bridge =
        MethodHandles.privateLookupIn(Object.class, MethodHandles.lookup())
            .defineClass(HookWriter.bridge());
    bridge.getField(HookWriter.PROCEED).set(null, Hook.PROCEED);
    bridge
        .getField(HookWriter.RULES)
        .set(null, hooks.stream().map(Hook::rule).toArray(Hook.Rule[]::new));
  }

  private static void open(Instrumentation jvm, Module module, String packageName) {
    Map<String, Set<Module>> opens = Map.of(packageName, Set.of(HookInstaller.class.getModule()));
    jvm.redefineModule(module, Set.of(), Map.of(), opens, Set.of(), Map.of());
  }

  private static DeltaForgeException cannotGuard(Throwable cause, String advice) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "Cannot guard a job in this JVM (Java %s), so none was run: %s. %s"
            .formatted(Runtime.version(), cause, advice),
        cause);
  }
}
