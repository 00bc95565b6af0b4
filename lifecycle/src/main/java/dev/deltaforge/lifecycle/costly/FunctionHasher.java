package dev.deltaforge.lifecycle.costly;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.input.ReadFunction;
import dev.deltaforge.engine.job.Bundle;
import dev.deltaforge.engine.job.BundleFile;
import dev.deltaforge.engine.job.FunctionSignature;
import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.watch.ClassInitializers;
import dev.deltaforge.lifecycle.costly.CodeWalk.StaticField;
import dev.deltaforge.lifecycle.costly.ValueWalk.OpaqueException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.objectweb.asm.Type;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes a costly map's {@link FunctionSignature}. The guard lets a function read nothing but its
 * bundle, so the bundle's hash is always enough. The two finer hashes only spare the operator a
 * question, and each gives way to the coarser hash at anything that it cannot follow.
 */
public final class FunctionHasher {
  private static final Logger LOG = LoggerFactory.getLogger(FunctionHasher.class);

  private final String label;
  private final Object function;
  private final CostlyMap.Origin origin;
  private final String className;
  private final JobLoader loader;
  private final Bundle bundle;

  /** The map must be as {@code define} has left it. */
  FunctionHasher(CostlyMap<?, ?> map, String className, JobLoader ofJob) {
    this(map.name(), map.function(), map.origin(), className, ofJob);
  }

  private FunctionHasher(
      String name, Object function, CostlyMap.Origin origin, String className, JobLoader ofJob) {
    this.label = name;
    this.function = function;
    this.origin = origin;
    this.className = className;
    loader = origin.loader() instanceof JobLoader ofModule ? ofModule : ofJob;
    bundle = loader.bundle();
  }

  /** Returns the {@link InputFunction#hash} of an input that {@code define} has just declared. */
  public static long of(Input<?> input, String className, JobLoader ofJob) {
    ReadFunction<?, ?> reading = input.reading().orElseThrow();
    var origin = new CostlyMap.Origin(reading.loader(), List.of(input.type(), reading.result()));
    FunctionSignature signature =
        new FunctionHasher(input.name(), reading.function(), origin, className, ofJob).signature();
    // The hash of the definition leaves out the functions of all but costly maps.
    long code =
        signature.function() == signature.definition() ? signature.bundle() : signature.function();
    // The shapes follow from annotations and type arguments, which are no part of the code.
    return Hashing.xxh3_64()
        .hashStream()
        .putLong(code)
        .putString(input.shape().toString())
        .putString(Codec.of(reading.result()).shape().toString())
        .getAsLong();
  }

  static long ofBundle(String className, Bundle bundle) {
    HashStream64 hash = Hashing.xxh3_64().hashStream().putString(className);
    addJars(bundle, hash);
    addArguments(bundle, hash);
    return withSettings(bundle, name -> true, hash);
  }

  FunctionSignature signature() {
    long ofBundle = ofBundle(className, bundle);
    long ofDefinition = ofBundle;
    try (var unused = ContextLoader.set(loader)) {
      ofDefinition = ofDefinition();
      return new FunctionSignature(ofBundle, ofDefinition, ofFunction());
    } catch (OpaqueException | NoSuchFieldException | LinkageError | RuntimeException e) {
      LOG.debug("The function of '{}' cannot be compared by itself.", label, e);
      return new FunctionSignature(ofBundle, ofDefinition, ofDefinition);
    }
  }

  private long ofDefinition() {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    CodeWalk code = CodeWalk.ofDefinition(loader, hash);
    code.addClass(className.replace('.', '/'));
    var unused = code.walk();
    addArguments(bundle, hash);
    return code.gaveUp() ? ofBundle(className, bundle) : withSettings(bundle, code::mayRead, hash);
  }

  private long ofFunction() throws OpaqueException, NoSuchFieldException {
    if (origin.loader() != loader) {
      throw new OpaqueException("a map that another thread has made");
    }
    if (loader.guard().scratch().toFile().list().length > 0) {
      throw new OpaqueException("what define() has written to its scratch folder");
    }
    Map<String, Class<?>> loaded = new TreeMap<>();
    loader.definedClasses().forEach(type -> loaded.put(Type.getInternalName(type), type));
    Set<String> initialized =
        loaded.keySet().stream()
            .filter(name -> ClassInitializers.hasRun(loaded.get(name)))
            .collect(Collectors.toSet());
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    CodeWalk code = CodeWalk.ofFunction(loader, initialized, hash);
    ValueWalk values = new ValueWalk(code);
    hash.putLong(values.hashOf(List.of(function, origin.types())));
    for (var fields = code.walk(); !fields.isEmpty(); fields = code.walk()) {
      addFields(fields, loaded, code, values, hash);
    }
    if (code.gaveUp()) {
      if (!bundle.declarations().nativeLibraries().isEmpty()) {
        throw new OpaqueException("native code, and what define() has told it");
      }
      addJars(bundle, hash);
      addFields(staticFieldsOf(loaded), loaded, code, values, hash);
    }
    if (loader.guard().propertiesSetByJob().stream().anyMatch(code::mayRead)) {
      throw new OpaqueException("a system property that define() has set");
    }
    return withSettings(bundle, code::mayRead, hash);
  }

  /** The fields of a class that {@code define} has not initialized follow from the code alone. */
  private static void addFields(
      List<StaticField> fields,
      Map<String, Class<?>> loaded,
      CodeWalk code,
      ValueWalk values,
      HashStream64 hash)
      throws OpaqueException, NoSuchFieldException {
    for (StaticField field : fields) {
      Class<?> owner = loaded.get(field.owner());
      if (owner != null && !code.awaitsInitializer(field.owner())) {
        hash.putLong(values.hashOf(owner.getDeclaredField(field.name()), null));
      }
    }
  }

  private static List<StaticField> staticFieldsOf(Map<String, Class<?>> classes) {
    return classes.keySet().stream()
        .flatMap(
            owner ->
                Arrays.stream(classes.get(owner).getDeclaredFields())
                    .filter(field -> Modifier.isStatic(field.getModifiers()))
                    .map(Field::getName)
                    .sorted()
                    .map(name -> new StaticField(owner, name)))
        .toList();
  }

  private static void addJars(Bundle bundle, HashStream64 hash) {
    bundle.jars().forEach(jar -> hash.putString(BundleFile.at(jar).hash()));
  }

  private static void addArguments(Bundle bundle, HashStream64 hash) {
    bundle.parameters().forEach((name, value) -> hash.putString(name).putString(value));
    bundle.files().forEach((name, file) -> hash.putString(name + BundleFile.at(file).hash()));
  }

  private static long withSettings(Bundle bundle, Predicate<String> counts, HashStream64 hash) {
    for (Map<String, String> settings :
        List.of(bundle.declarations().variables(), bundle.declarations().properties())) {
      settings.keySet().stream()
          .filter(counts)
          .forEach(name -> hash.putString(name).putString(settings.get(name)));
      hash.putInt(0);
    }
    return hash.putString(bundle.region().changed() ? bundle.region().toString() : "").getAsLong();
  }
}
