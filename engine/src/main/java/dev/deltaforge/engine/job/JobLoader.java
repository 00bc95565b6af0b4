package dev.deltaforge.engine.job;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.JobFiles;
import dev.deltaforge.api.graph.ModuleHost;
import dev.deltaforge.api.graph.Modules;
import dev.deltaforge.engine.job.ClassPath.Resource;
import dev.deltaforge.engine.watch.CallTimer;
import dev.deltaforge.engine.watch.Heap;
import dev.deltaforge.engine.watch.HoldingHooks;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.engine.watch.JobHooks;
import dev.deltaforge.engine.watch.JobPools;
import dev.deltaforge.engine.watch.JobRewriter;
import dev.deltaforge.engine.watch.JvmHooks;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.UnfitJobException;
import dev.deltaforge.guard.Declared;
import dev.deltaforge.guard.Guard;
import dev.deltaforge.guard.GuardedLoader;
import dev.deltaforge.guard.JobActivity;
import dev.deltaforge.guard.Policy;
import dev.deltaforge.guard.RefusedException;
import dev.deltaforge.zset.io.FileIO;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.SoftReference;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.nio.BufferUnderflowException;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.security.ProtectionDomain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipException;

/**
 * Loads a job from the bytes of its jars. Beyond them it sees only the JDK and our API, so a job's
 * libraries never meet ours or Spark's.
 *
 * <p>Each module of a job has a loader of its own, with its own guard and {@link LoadRecord}. The
 * loader of the job's class is the <em>root</em>, which holds all that the loaders share.
 */
public final class JobLoader extends ClassLoader implements JobClasses, GuardedLoader, ModuleHost {
  /** Marks the frames of a job's own code in a stack trace. */
  public static final String NAME = "job";

  private static final String API = Job.class.getPackageName() + ".";
  private static final Duration SILENCE_OF_DEFINE = Duration.ofMinutes(15);

  static {
    registerAsParallelCapable();
  }

  private final Bundle bundle;
  private final Map<String, LocalCopy> files;
  private final ClassPath classPath;
  private final ModuleJars jars;
  private final Map<Path, ProtectionDomain> domains = new ConcurrentHashMap<>();
  private final Guard guard;
  private final List<Class<?>> defined = Collections.synchronizedList(new ArrayList<>());

  /** If this loader is a costly map's, that of the job which calls the map; or null. */
  private final JobLoader caller;

  private final JobLoader root;
  private final LoadRecord record = new LoadRecord();

  private volatile boolean loadsByName;
  private final AtomicReference<Predicate<String>> foreseen = new AtomicReference<>();

  /** The first so many of the defined classes are foreseen. */
  private int foreseenClasses;

  // Only the root's are used.
  private final Map<String, JobLoader> modules = new ConcurrentHashMap<>();
  private final JobPools pools = new JobPools();
  private final JobActivity activity = new JobActivity();
  private volatile Definition definition;
  private volatile boolean tainted;
  private final AtomicReference<Guard> refuser = new AtomicReference<>();
  private final AtomicReference<String> fault = new AtomicReference<>();
  private volatile CostlyCopies costlyCopies;
  private volatile long deployedAtMillis;
  private volatile JobBinding binding = JobBinding.NONE;
  private volatile Map<CostlyMap<?, ?>, String> boundVersions = Map.of();

  /**
   * Whatever uses its classes keeps the job from being unloaded, and so from being loaded twice.
   * The reference is soft, since that may be only a {@link ThreadLocal} on a thread that never
   * ends.
   */
  @SuppressWarnings("UnusedVariable")
  private volatile SoftReference<JobCode> job;

  /** Soft for the same reason: a plan holds the job's functions. */
  private volatile SoftReference<Planned> planned = new SoftReference<>(null);

  private record Definition(String className, Map<String, String> parameters) {}

  private record Planned(Graph graph, Object plan) {
    /** Compares no function of the job. A graph that borrows inputs shares its other lists. */
    @SuppressWarnings("ReferenceEquality")
    boolean isOf(Graph other) {
      return graph.inputs() == other.inputs()
          && graph.tables() == other.tables()
          && graph.borrowed().equals(other.borrowed());
    }
  }

  /** Makes a loader that has these copies of the bundle's jars and files. */
  public JobLoader(Bundle bundle, ClassPath classPath, Map<String, LocalCopy> files) {
    this(bundle, classPath, files, null, null);
  }

  private JobLoader(
      Bundle bundle,
      ClassPath classPath,
      Map<String, LocalCopy> files,
      JobLoader caller,
      JobLoader root) {
    super(NAME, getPlatformClassLoader());
    this.root = root == null ? this : root;
    this.bundle = bundle;
    this.classPath = classPath;
    jars = new ModuleJars(classPath, record, this);
    this.files = files;
    this.caller = caller;
    Policy policy = bundle.policy(pathsOfFiles());
    guard =
        new Guard(
            caller == null ? policy : policy.forCostlyMap(),
            jars,
            new Guard.Listener() {
              @Override
              public void used(Declared kind, String name) {
                record.note(kind, name);
              }

              @Override
              public void refused(RefusedException refusal) {
                running().refuser.compareAndSet(null, guard());
                taint();
              }

              @Override
              public void faulted(String message) {
                running().fault.compareAndSet(null, message);
                taint();
                TaskMonitor.current().noteMachineFault();
              }
            });
    running().activity.add(guard);
    Guard.onSwallowed(JobHooks::swallowed);
  }

  public JobActivity activity() {
    return running().activity;
  }

  @Override
  public Guard guard() {
    return guard;
  }

  public Bundle bundle() {
    return bundle;
  }

  @Override
  public ClassLoader loader() {
    return this;
  }

  @Override
  public JobFiles files() {
    return new JobFiles(pathsOfFiles(), guard::scratch);
  }

  @Override
  public ModuleHost forModule(String name) {
    return root.modules.computeIfAbsent(
        name, first -> new JobLoader(bundle, classPath, files, caller, root));
  }

  /** Returns the module that has this loader, unless that is the job itself or no module. */
  public Optional<String> moduleOf(ClassLoader loader) {
    return root.modules.entrySet().stream()
        .filter(it -> it.getValue().equals(loader) && !it.getKey().equals(Modules.CONTEXT))
        .map(Map.Entry::getKey)
        .findAny();
  }

  private Map<String, Path> pathsOfFiles() {
    Map<String, Path> paths = new TreeMap<>();
    files.forEach((name, copy) -> paths.put(name, copy.path()));
    return paths;
  }

  /** Loads a job from its bundle in the store, and runs its {@code define}. */
  public static JobCode define(FileIO files, String className, Bundle bundle, JobBinding binding) {
    ClassPath jars =
        new DeployedJars(
            bundle.jars().stream().map(BundleFile::at).toList(),
            jar -> jar.read(files, InputStream::readAllBytes));
    JobLoader loader = new JobLoader(bundle, jars, LocalCopy.fetch(bundle, files));
    Map<String, String> parameters = bundle.parameters();
    // A task that loads its job may be interrupted in define.
    TaskMonitor.current().loads(loader);
    Graph graph = loader.graphOf(className, parameters);
    String code = JobIdentity.of(className, bundle);
    return bound(
        new JobCode(code, graph, className, bundle.jars(), PlanFingerprint.NONE, parameters),
        binding);
  }

  /** Binds a job that has just been defined, and gives it the plan and identity that follow. */
  public static JobCode bound(JobCode job, JobBinding binding) {
    Graph graph = job.graph();
    JobLoader loader = (JobLoader) graph.loader();
    loader.bind(graph, binding);
    PlanFingerprint plan = PlanFingerprint.of(graph, job.className());
    String identity = JobIdentity.with(job.identity(), plan, binding.revision());
    JobCode bound =
        new JobCode(identity, graph, job.className(), job.jars(), plan, job.parameters());
    loader.root.job = new SoftReference<>(bound);
    return bound;
  }

  /** Defines a graph's job again, in classes that nobody else uses, if it came from jars. */
  public static Optional<Graph> afresh(Graph graph) {
    if (!(graph.loader() instanceof JobLoader used)) {
      return Optional.empty();
    }
    JobLoader loader = used.copy();
    Graph fresh =
        loader.graphOf(used.root.definition.className(), used.root.definition.parameters());
    loader.bind(fresh, used.binding());
    return Optional.of(fresh.borrowing(graph.borrowed()));
  }

  /** Defines the job again, in classes that may use the network and the secrets. */
  Graph defineForCostlyMap() {
    JobLoader copy = new JobLoader(bundle, classPath, files, running(), null);
    return copy.graphOf(root.definition.className(), root.definition.parameters());
  }

  /** Taints the job if its files are no longer whole, so that the next load fetches them again. */
  void checkFiles() {
    if (!files.values().stream().allMatch(LocalCopy::seemsWhole)) {
      taint();
    }
  }

  CostlyCopies costlyCopies() {
    return running().costlyCopies;
  }

  /** Returns the classes that this loader has defined so far. */
  public List<Class<?>> definedClasses() {
    return List.copyOf(defined);
  }

  @Override
  public void noteLoadByName() {
    loadsByName = true;
  }

  /** Returns whether this is a module's, and has a class that its {@link ModuleReach} misses. */
  public boolean hasUnforeseenClass() {
    Optional<String> module = loadsByName ? moduleOf(this) : Optional.empty();
    if (module.isEmpty()) {
      return false;
    }
    synchronized (foreseen) {
      if (foreseen.get() == null) {
        foreseen.set(new ModuleReach(jars()).of(module.get(), bundle));
      }
      while (foreseenClasses < defined.size()
          && foreseen.get().test(defined.get(foreseenClasses).getName().replace('.', '/'))) {
        foreseenClasses++;
      }
      return foreseenClasses < defined.size();
    }
  }

  /** Returns a loader of the same jars that has loaded nothing yet. */
  JobLoader copy() {
    return new JobLoader(bundle, classPath, files);
  }

  public List<JarFile> jars() {
    return classPath.jarFiles();
  }

  /** Returns what each of the job's modules has asked for so far, by the module's name. */
  Map<String, LoadRecord> records() {
    Map<String, LoadRecord> all = new HashMap<>(Map.of(root.definition.className(), root.record));
    root.modules.forEach((name, loader) -> all.put(name, loader.record));
    return all;
  }

  @Override
  public Optional<ClassLoader> sharedByModules() {
    return Optional.ofNullable(root.modules.get(Modules.CONTEXT));
  }

  @Override
  public JobPools pools() {
    return running().pools;
  }

  @Override
  public Optional<RefusedException> refusal() {
    return Optional.ofNullable(running().refuser.get()).flatMap(Guard::refusal);
  }

  @Override
  public Optional<DeltaForgeException> machineFault() {
    if (running().fault.get() == null) {
      activity().lookForCleaner();
    }
    return Optional.ofNullable(running().fault.get())
        .map(message -> new DeltaForgeException(ErrorCode.UNAVAILABLE, message));
  }

  @Override
  public void taint() {
    running().tainted = true;
    pools().noteTainted();
  }

  @Override
  public boolean isTainted() {
    return running().tainted;
  }

  /** A job and its costly maps fail, and are loaded again, together. */
  private JobLoader running() {
    return caller == null ? root : caller;
  }

  /** Runs a job's {@code define}. */
  public Graph graphOf(String className, Map<String, String> parameters) {
    definition = new Definition(className, parameters);
    boolean isDefined = false;
    CallTimer timer = CallTimer.ofSetUp(JobLoader.class, SILENCE_OF_DEFINE);
    Supplier<DeltaForgeException> endless =
        () ->
            new DeltaForgeException(
                ErrorCode.UNAVAILABLE,
                "Cannot load the job %s: its define did not return. Look for a deadlock or an endless loop there."
                    .formatted(className));
    TaskMonitor task = TaskMonitor.current();
    timer.onGivingUp(() -> task.giveUp(endless.get()));
    timer.step();
    try (timer;
        var unused = ContextLoader.set(this)) {
      if (loadClass(className).getConstructor().newInstance() instanceof Job job) {
        Graph graph = Pipeline.graphOf(job, parameters, this);
        for (Modules.Entry module : graph.modules().all()) {
          LoadRecord own = records().get(module.name());
          module.parameters().forEach(name -> own.note(LoadRecord.Kind.PARAMETER, name));
        }
        costlyCopies = new CostlyCopies(this, graph);
        guard.noteDefined();
        modules.values().forEach(module -> module.guard.noteDefined());
        isDefined = true;
        return graph;
      }
      throw unfit(className, "it does not implement " + Job.class.getName(), null);
    } catch (NoSuchMethodException | IllegalAccessException | InstantiationException e) {
      throw unfit(className, "it must be public, with a public constructor without arguments", e);
    } catch (NoClassDefFoundError | ClassNotFoundException e) {
      throw unfit(className, "no jar has " + e.getMessage() + "; add its library with --jar", e);
    } catch (DeltaForgeException e) {
      throw e;
    } catch (InvocationTargetException | ExceptionInInitializerError e) {
      throw unfit(className, String.valueOf(e.getCause()), e);
    } catch (IllegalArgumentException e) {
      // The API reports a mistake in a declaration or a parameter this way, in whole sentences.
      boolean ours =
          e.getStackTrace().length > 0 && e.getStackTrace()[0].getClassName().startsWith(API);
      throw unfit(className, ours ? e.getMessage() : e.toString(), e);
    } catch (RuntimeException | LinkageError | JobHooks.ExitError e) {
      throw unfit(className, e.toString(), e);
    } catch (OutOfMemoryError e) {
      if (pools().directMemory().explains(e)) {
        throw unfit(className, e.toString(), e);
      }
      throw e;
    } finally {
      Optional<DeltaForgeException> noted =
          timer.hasStopped() ? Optional.of(endless.get()) : machineFault().or(this::refusal);
      if (!isDefined || noted.isPresent()) {
        pools.close();
      }
      // Either explains any other failure, and counts even if the job has caught it.
      noted.ifPresent(
          failure -> {
            throw failure;
          });
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (TimeZoneRules.areReachedThrough(name)) {
      record.note(TimeZoneRules.OF_ANY_ZONE);
    }
    return super.loadClass(name, resolve);
  }

  /** The API is always ours, even if a jar has a copy. */
  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (name.startsWith(API)) {
      return Job.class.getClassLoader().loadClass(name);
    } else if (name.equals(Lambdas.class.getName())) {
      return Lambdas.class;
    } else if (name.equals(JobHooks.class.getName())) {
      return JobHooks.class;
    } else if (name.equals(JvmHooks.class.getName())) {
      return JvmHooks.class;
    } else if (name.equals(HoldingHooks.class.getName())) {
      return HoldingHooks.class;
    }
    List<Resource> found = jars.find(classFile(name));
    if (found.isEmpty()) {
      throw new ClassNotFoundException(name);
    }
    Resource resource = found.get(0);
    try (InputStream in = resource.open()) {
      byte[] bytes = LambdaLinking.redirect(JobRewriter.rewrite(in.readAllBytes()));
      definePackageOf(name, resource);
      ProtectionDomain domain = domains.computeIfAbsent(resource.jar(), this::domainOf);
      Class<?> type = defineClass(name, bytes, 0, bytes.length, domain);
      defined.add(type);
      return type;
    } catch (IOException e) {
      if (!(e instanceof ZipException || e instanceof EOFException)) {
        guard.noteFault(e.toString());
      }
      throw new ClassNotFoundException(name, e);
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new ClassFormatError("The class file of %s is cut short.".formatted(name));
    }
  }

  private ProtectionDomain domainOf(Path jar) {
    return new ProtectionDomain(
        new CodeSource(ResourceUrls.of(jar), (CodeSigner[]) null), null, this, null);
  }

  private void definePackageOf(String className, Resource classFile) throws IOException {
    String name = className.substring(0, Math.max(0, className.lastIndexOf('.')));
    synchronized (domains) {
      if (!name.isEmpty() && getDefinedPackage(name) == null) {
        Manifest manifest = Objects.requireNonNullElseGet(classFile.manifest(), Manifest::new);
        Attributes all = new Attributes(manifest.getMainAttributes());
        Optional.ofNullable(manifest.getAttributes(name.replace('.', '/') + "/"))
            .ifPresent(all::putAll);
        definePackage(
            name,
            all.getValue(Attributes.Name.SPECIFICATION_TITLE),
            all.getValue(Attributes.Name.SPECIFICATION_VERSION),
            all.getValue(Attributes.Name.SPECIFICATION_VENDOR),
            all.getValue(Attributes.Name.IMPLEMENTATION_TITLE),
            all.getValue(Attributes.Name.IMPLEMENTATION_VERSION),
            all.getValue(Attributes.Name.IMPLEMENTATION_VENDOR),
            null);
      }
    }
  }

  @Override
  protected String findLibrary(String name) {
    return guard.findLibrary(name);
  }

  /** Binds the job that it has defined. Only until that job is first shared. */
  public void bind(Graph graph, JobBinding to) {
    root.binding = to;
    root.boundVersions = CostlyVersions.boundBy(to, graph);
    root.planned.clear();
  }

  /**
   * Returns the plan of a graph that it has defined. It keeps the latest, since every task asks and
   * a small run would spend a twentieth of its time planning.
   */
  public <P> P planOf(Graph graph, Class<P> type, Function<Graph, P> planner) {
    Planned known = root.planned.get();
    if (known == null || !known.isOf(graph)) {
      known = new Planned(graph, planner.apply(graph));
      root.planned = new SoftReference<>(known);
    }
    return type.cast(known.plan);
  }

  public void deployedAt(long millis) {
    root.deployedAtMillis = millis;
  }

  long deployedAtMillis() {
    return root.deployedAtMillis;
  }

  public JobBinding binding() {
    return root.binding;
  }

  Map<CostlyMap<?, ?>, String> boundVersions() {
    return root.boundVersions;
  }

  public boolean hasClass(String name) {
    return findResource(classFile(name)) != null;
  }

  @Override
  protected URL findResource(String name) {
    Enumeration<URL> found = findResources(name);
    return found.hasMoreElements() ? found.nextElement() : null;
  }

  @Override
  public Enumeration<URL> findResources(String name) {
    return Collections.enumeration(jars.urlsOf(name));
  }

  private static String classFile(String name) {
    return name.replace('.', '/') + ".class";
  }

  private DeltaForgeException unfit(String className, String problem, Throwable cause) {
    String message =
        "Cannot load the job %s: %s.".formatted(className, problem.replaceFirst("\\.$", ""));
    return Heap.isFaultOfJvm(cause) && !pools().directMemory().explains(cause)
        ? new DeltaForgeException(ErrorCode.UNAVAILABLE, message, cause)
        : new UnfitJobException(message, cause);
  }
}
