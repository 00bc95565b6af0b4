package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.job.Bundle;
import dev.deltaforge.engine.job.BundleFile;
import dev.deltaforge.engine.job.DeployedJars;
import dev.deltaforge.engine.job.FunctionSignature;
import dev.deltaforge.engine.job.JobBinding;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.job.LocalCopy;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.engine.job.Region;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Names;
import dev.deltaforge.lifecycle.costly.CostlyFunctions;
import dev.deltaforge.lifecycle.deploy.Deployment.JobOrigin;
import dev.deltaforge.zset.io.FileIO;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * A job that is about to be deployed from jars on this machine. Its jars are read once, so what is
 * checked is what is copied.
 */
public final class CandidateJob {
  private static final String NAMES = "META-INF/deltaforge/jobs.properties";

  private boolean isOnHold;

  private final JobOrigin origin;
  private final Map<BundleFile, byte[]> jars;
  private final String className;
  private final Graph graph;
  private final CostlyFunctions functions;
  private final InputFunctions inputFunctions;
  private final Map<String, LocalCopy> files;
  private final Optional<Region> region;
  private final JobLoader loader;
  private final Set<String> keptAnswers = new HashSet<>();

  /** A deployment that loses a race tries again, and must not write its jars twice. */
  private final Set<BundleFile> written = new HashSet<>();

  CandidateJob(JobOrigin origin) {
    this(origin, Map.of(), Optional.of(Region.ofThisProcess()));
  }

  /**
   * Loads the job.
   *
   * @param region empty if the store is of an earlier release, and has none yet
   */
  CandidateJob(JobOrigin origin, Map<String, LocalCopy> files, Optional<Region> region) {
    this.files = files;
    this.region = region;
    this.origin = origin;
    jars = jarsAt(origin);
    if (jars.isEmpty()) {
      throw notFound(origin);
    }
    Map<String, String> paths = new TreeMap<>();
    files.forEach((name, copy) -> paths.put(name, copy.stored().path()));
    Bundle bundle =
        new Bundle(
            jars.keySet().stream().map(BundleFile::path).toList(),
            origin.parameters(),
            paths,
            origin.declarations(),
            region.orElseGet(Region::ofThisProcess));
    loader = new JobLoader(bundle, new DeployedJars(jars.keySet(), jars::get), files);
    try {
      className = classOf(origin.pipeline(), loader);
    } catch (IOException e) {
      throw unreadable(e);
    }
    graph = loader.graphOf(className, origin.parameters());
    functions = new CostlyFunctions(graph, className);
    inputFunctions = new InputFunctions(graph, className);
    bind(JobBinding.NONE);
  }

  /** Binds the job, and records its own costly functions over those of the binding. */
  void bind(JobBinding binding) {
    loader.bind(graph, binding);
    Map<String, FunctionSignature> all = new HashMap<>(binding.functions());
    functions
        .byAnswers()
        .forEach((set, own) -> all.put(set, own.following(all.getOrDefault(set, own))));
    loader.bind(graph, new JobBinding(binding.revision(), binding.answers(), all));
  }

  /** Notes the operator's word that the saved answers of these costly maps are still right. */
  void keepAnswersOf(Collection<String> maps) {
    keptAnswers.addAll(maps);
  }

  Set<String> keptAnswers() {
    return keptAnswers;
  }

  CostlyFunctions functions() {
    return functions;
  }

  InputFunctions inputFunctions() {
    return inputFunctions;
  }

  /** Says whether its cutover is to wait for an approval. */
  void hold(boolean holds) {
    isOnHold = holds;
  }

  boolean isOnHold() {
    return isOnHold;
  }

  JobBinding binding() {
    return loader.binding();
  }

  /** Returns a job that can be inspected, but not run on a cluster. */
  JobCode asJob() {
    Map<String, String> parameters = origin.parameters();
    PlanFingerprint none = PlanFingerprint.NONE;
    String code = JobIdentity.of(className, loader.bundle());
    return JobLoader.bound(
        new JobCode(code, graph, className, List.of(), none, parameters), binding());
  }

  Optional<Region> region() {
    return region;
  }

  JobOrigin origin() {
    return origin;
  }

  Set<BundleFile> jars() {
    return jars.keySet();
  }

  List<JarFile> jarFiles() {
    return loader.jars();
  }

  String className() {
    return className;
  }

  public Graph graph() {
    return graph;
  }

  /** Returns a string that identifies this code, whatever the version of Java. */
  String code() {
    return String.join(" ", jars.keySet().stream().map(BundleFile::hash).toList())
        + " "
        + className;
  }

  /**
   * Copies the jars of which {@code stored} has no undamaged copy, and returns the paths of all.
   */
  List<String> copyJarsTo(FileIO store, long deployment, List<String> stored) {
    return jars.keySet().stream()
        .map(
            jar ->
                copy(jar.forDeployment(deployment), out -> out.write(jars.get(jar)), store, stored))
        .toList();
  }

  /** As {@link #copyJarsTo}, for the declared files by name. */
  Map<String, String> copyFilesTo(FileIO store, long deployment, List<String> stored) {
    Map<String, String> paths = new TreeMap<>();
    files.forEach(
        (name, file) ->
            paths.put(name, copy(file.stored().forDeployment(deployment), file, store, stored)));
    return paths;
  }

  private String copy(
      BundleFile file, BundleFile.Content content, FileIO store, List<String> stored) {
    for (String path : stored) {
      BundleFile old = BundleFile.at(path);
      if (old.hash().equals(file.hash())
          && old.name().equals(file.name())
          && isUndamaged(old, store)) {
        return path;
      }
    }
    if (!written.contains(file)) {
      try {
        file.write(store, content);
      } catch (IOException e) {
        throw unreadable(e);
      }
      written.add(file);
    }
    return file.path();
  }

  private static boolean isUndamaged(BundleFile file, FileIO store) {
    try {
      file.check(store);
      return true;
    } catch (DamagedFileException e) {
      return false;
    }
  }

  private static String classOf(String pipeline, JobLoader loader) throws IOException {
    Properties names = new Properties();
    for (URL resource : Collections.list(loader.findResources(NAMES))) {
      try (InputStream in = resource.openStream()) {
        names.load(in);
      }
    }
    if (names.containsKey(pipeline) || loader.hasClass(pipeline)) {
      return names.getProperty(pipeline, pipeline);
    }
    throw new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "There is no pipeline '%s'. %s"
            .formatted(
                pipeline,
                names.isEmpty()
                    ? "Give the full name of a class in the jar." + guess(pipeline, loader)
                    : Names.hint(pipeline, new TreeSet<>(names.stringPropertyNames()))
                        + " For your own, give its class and --jar."));
  }

  /** Suggests a class of the same simple name, for a package that was left out or mistyped. */
  private static String guess(String pipeline, JobLoader loader) {
    String file = "/" + pipeline.substring(pipeline.lastIndexOf('.') + 1) + ".class";
    return loader.jars().stream()
        .flatMap(JarFile::versionedStream)
        .map(JarEntry::getName)
        .filter(name -> name.endsWith(file))
        .map(name -> name.substring(0, name.lastIndexOf('.')).replace('/', '.'))
        .findFirst()
        .map(name -> " Did you mean '" + name + "'?")
        .orElse("");
  }

  /** Returns the jars as this machine has them, in order, or none if it lacks any. */
  static Map<BundleFile, byte[]> jarsAt(JobOrigin origin) {
    List<File> files =
        origin.isBuiltIn() ? builtIn() : origin.paths().stream().map(File::new).toList();
    Map<BundleFile, byte[]> jars = new LinkedHashMap<>();
    try {
      for (File file : files.stream().allMatch(File::isFile) ? files : List.<File>of()) {
        byte[] bytes = Files.readAllBytes(file.toPath());
        jars.put(BundleFile.of(file.getName(), out -> out.write(bytes)), bytes);
      }
    } catch (IOException e) {
      throw unreadable(e);
    }
    return jars;
  }

  private static DeltaForgeException unreadable(IOException e) {
    return new DeltaForgeException(ErrorCode.BAD_USAGE, "Cannot read the job: " + e + ".", e);
  }

  private static DeltaForgeException notFound(JobOrigin origin) {
    List<String> missing =
        origin.paths().stream().filter(path -> !new File(path).isFile()).toList();
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        origin.isBuiltIn()
            ? "This installation has no built-in jobs. Name the jar of '%s' with --jar."
                .formatted(origin.pipeline())
            : "There is no jar at %s.".formatted(String.join(", or at ", missing)));
  }

  static List<File> builtIn() {
    String home = System.getProperty("deltaforge.home");
    File[] jars =
        home == null ? null : new File(home, "lib/jobs").listFiles((d, n) -> n.endsWith(".jar"));
    return jars == null ? List.of() : Arrays.stream(jars).sorted().toList();
  }
}
