package dev.deltaforge.engine.job;

import dev.deltaforge.guard.Policy;
import java.io.Serializable;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Everything that a job's rows may depend on, besides its input. The store holds the bundle, only
 * {@code deploy} changes it, and every process loads the job from it.
 *
 * @param jars the {@linkplain BundleFile#path paths} of the jars, in the order of searching
 * @param files the paths of the declared files and folders, by name
 */
public record Bundle(
    List<String> jars,
    Map<String, String> parameters,
    Map<String, String> files,
    Declarations declarations,
    Region region)
    implements Serializable {
  public Bundle {
    jars = List.copyOf(jars);
    parameters = Collections.unmodifiableMap(new TreeMap<>(parameters));
    files = Collections.unmodifiableMap(new TreeMap<>(files));
  }

  /** Returns the bundle that a job was loaded from. */
  public static Bundle of(JobCode job) {
    return job.graph().loader() instanceof JobLoader loader
        ? loader.bundle()
        : new Bundle(
            job.jars(), job.parameters(), Map.of(), Declarations.NONE, Region.ofThisProcess());
  }

  /** Returns what the guard is to allow, given the places of the files on this machine. */
  Policy policy(Map<String, Path> copies) {
    return new Policy(
        copies,
        declarations.variables(),
        declarations.properties(),
        declarations.secrets(),
        declarations.absent(),
        declarations.nativeLibraries(),
        ZoneId.of(region.zone()),
        Locale.forLanguageTag(region.locale()),
        /* costly= */ false);
  }

  /** Returns the paths of all that the bundle has in the store. */
  public Stream<String> paths() {
    return Stream.concat(jars.stream(), files.values().stream());
  }
}
