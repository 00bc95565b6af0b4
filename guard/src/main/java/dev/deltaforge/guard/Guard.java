package dev.deltaforge.guard;

import dev.deltaforge.errors.DeltaForgeException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Holds the code of one {@link GuardedLoader} to its {@link Policy}. Thread-safe.
 *
 * <p>Refused code gets a {@link SecurityException}, which it may catch. So whoever runs the code
 * must call {@link #check} before using a result, and before blaming a record for a failure.
 */
public final class Guard {
  /** Hears what the code asks for, on the code's own threads. It must not throw. */
  public interface Listener {
    Listener NONE = new Listener() {};

    /**
     * Is called at the first use of each declared file, and of each variable or property, set or
     * not. The name is {@link Declared#ALL} if the code has listed them. Secrets are left out.
     */
    default void used(Declared kind, String name) {}

    /** Is called at the first refusal. */
    default void refused(RefusedException refusal) {}

    /** Is called whenever the machine fails the code, as a full scratch disk does. */
    default void faulted(String message) {}
  }

  private static final ThreadLocal<String> LAST_ON_THREAD = new ThreadLocal<>();

  private final Policy policy;
  private final Listener listener;
  private final Set<Map.Entry<Declared, String>> used = ConcurrentHashMap.newKeySet();
  private final AtomicReference<String> refusal = new AtomicReference<>();
  private final Scratch scratch = new Scratch();

  final Jars jars;
  final ScratchRules scratchFiles;
  final ContentTypes contentTypes = new ContentTypes();
  final FileRules files;
  final VariableRules variables;
  final PropertyRules properties;
  final NetworkRules network;
  final NativeRules nativeCode;
  final DefaultsRules defaults;
  final PlugInRules plugIns = new PlugInRules();

  /** Makes a guard, after it has {@linkplain #install installed} the hooks. */
  public Guard(Policy policy, Jars jars, Listener listener) {
    install();
    this.jars = jars;
    this.policy = policy;
    this.listener = listener;
    scratchFiles = new ScratchRules(this, scratch);
    files = new FileRules(this, scratch);
    variables = new VariableRules(this);
    properties = new PropertyRules(this);
    network = new NetworkRules(this);
    nativeCode = new NativeRules(this);
    defaults = new DefaultsRules(this);
  }

  /**
   * Adds the hooks to the JDK, once for the process. The JVM then discards its compiled code, so a
   * process that will load a job does well to call this early.
   *
   * @throws dev.deltaforge.errors.DeltaForgeException if this JVM cannot be guarded
   */
  public static void install() {
    HookInstaller.install();
  }

  /**
   * Names the process's one listener for what any future keeps, and what any thread dies of. It is
   * called on that thread, before the future completes.
   */
  public static void onSwallowed(Consumer<Throwable> listener) {
    MachineFaults.swallowed = listener;
  }

  public Policy policy() {
    return policy;
  }

  /** Returns the one folder in which the code may write. It is deleted with the guard. */
  public Path scratch() {
    try {
      return scratch.folder();
    } catch (DeltaForgeException e) {
      noteFault(e.getMessage());
      throw e;
    }
  }

  /**
   * Says that {@code define} has ended. From now on, it is the machine's fault if anything that it
   * left in the scratch folder vanishes, and temporary files get random names.
   */
  public void noteDefined() {
    scratchFiles.noteDefined();
  }

  /**
   * Says that the machine has failed the code. Nothing that it computes from then on may be used.
   */
  public void noteFault(String reason) {
    listener.faulted(
        "The machine failed a job's use of a file%s: %s. Check its limits, and the disk of %s."
            .formatted(Callers.place(), reason, System.getProperty("java.io.tmpdir")));
  }

  /**
   * Answers {@link ClassLoader#findLibrary}: the library's file among the declared ones, or null.
   */
  public String findLibrary(String name) {
    return nativeCode.find(name);
  }

  /** Returns the names of the system properties that the code has set or cleared. */
  public Set<String> propertiesSetByJob() {
    return Set.copyOf(properties.changed);
  }

  /** Returns the first refusal. Nothing that the code has computed since may be used. */
  public Optional<RefusedException> refusal() {
    return Optional.ofNullable(refusal.get()).map(RefusedException::new);
  }

  /** Throws the first refusal, if there has been one. */
  public void check() {
    if (refusal.get() != null) {
      throw new RefusedException(refusal.get());
    }
  }

  /** Returns the latest refusal of any job's code on this thread, once. */
  public static Optional<RefusedException> takeRefusalOnThisThread() {
    String message = LAST_ON_THREAD.get();
    LAST_ON_THREAD.remove();
    return Optional.ofNullable(message).map(RefusedException::new);
  }

  void noteUse(Declared kind, String name) {
    var use = Map.entry(kind, name);
    if (!used.contains(use)) {
      // No thread gets the value before the listener has heard of it.
      synchronized (used) {
        if (!used.contains(use)) {
          listener.used(kind, name);
          used.add(use);
        }
      }
    }
  }

  ExpectedFiles expectedFiles() {
    return scratch.expected;
  }

  /** Records a refusal, and returns what to throw at the code. */
  SecurityException refuse(String action, String advice) {
    String subject = policy.costly() ? "A costly map" : "The job";
    String message = "%s may not %s%s. %s".formatted(subject, action, Callers.place(), advice);
    LAST_ON_THREAD.set(message);
    if (refusal.compareAndSet(null, message)) {
      listener.refused(new RefusedException(message));
    }
    return new SecurityException(message);
  }
}
