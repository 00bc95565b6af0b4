package dev.deltaforge.testkit;

import dev.deltaforge.engine.job.Bundle;
import dev.deltaforge.engine.job.Declarations;
import dev.deltaforge.engine.job.Region;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a test declares for a job. Each method stands for the option of {@code deploy} that has its
 * name, and returns a new setup.
 *
 * <pre>{@code JobSetup.NONE.file("stop-words", Path.of("stop.txt")).param("least", "20")}</pre>
 */
public final class JobSetup {
  /** Declares nothing. */
  public static final JobSetup NONE = new JobSetup(List.of());

  private final List<Option> options;

  private enum Kind {
    PARAM,
    FILE,
    ENV,
    PROPERTY,
    SECRET,
    ABSENT,
    NATIVE,
    ZONE,
    LOCALE,
    UNGUARDED
  }

  private record Option(Kind kind, String name, String value) {}

  private JobSetup(List<Option> options) {
    this.options = options;
  }

  /** Adds a parameter. */
  public JobSetup param(String name, String value) {
    return with(Kind.PARAM, name, value);
  }

  /** Adds a file or folder. */
  public JobSetup file(String name, Path path) {
    return with(Kind.FILE, name, path.toString());
  }

  /** Adds an environment variable. */
  public JobSetup env(String name, String value) {
    return with(Kind.ENV, name, value);
  }

  /** Adds a system property. */
  public JobSetup property(String name, String value) {
    return with(Kind.PROPERTY, name, value);
  }

  /** Lets costly maps read this variable from the test's environment. */
  public JobSetup secret(String name) {
    return with(Kind.SECRET, name, "");
  }

  /** Hides a path, variable, property, program or native library. */
  public JobSetup absent(String name) {
    return with(Kind.ABSENT, name, "");
  }

  /** Allows a native library, or a costly map's program. */
  public JobSetup allowNative(String name) {
    return with(Kind.NATIVE, name, "");
  }

  /** Sets the job's default time zone, which is otherwise the test's. */
  public JobSetup timeZone(ZoneId zone) {
    return with(Kind.ZONE, "", zone.getId());
  }

  /** Sets the job's default locale, which is otherwise the test's. */
  public JobSetup locale(Locale locale) {
    return with(Kind.LOCALE, "", locale.toLanguageTag());
  }

  /** Runs the test's own object, with the fakes that it holds, and so without the guard. */
  public JobSetup unguarded() {
    return with(Kind.UNGUARDED, "", "");
  }

  boolean isUnguarded() {
    return only(Kind.UNGUARDED).isPresent();
  }

  static JobSetup of(Map<String, String> parameters) {
    return new JobSetup(
        parameters.entrySet().stream()
            .map(it -> new Option(Kind.PARAM, it.getKey(), it.getValue()))
            .toList());
  }

  Map<String, String> parameters() {
    return all(Kind.PARAM);
  }

  Map<String, Path> files() {
    Map<String, Path> files = new TreeMap<>();
    all(Kind.FILE).forEach((name, path) -> files.put(name, Path.of(path)));
    return files;
  }

  /** Returns a bundle without jars, given the paths that a store would give the files. */
  Bundle bundle(Map<String, String> storedFiles) {
    var declared =
        new Declarations(
            all(Kind.ENV),
            all(Kind.PROPERTY),
            all(Kind.SECRET).keySet(),
            all(Kind.ABSENT).keySet(),
            all(Kind.NATIVE).keySet());
    Region region =
        Region.first(
            only(Kind.ZONE).map(ZoneId::of).or(declared::zone),
            only(Kind.LOCALE).map(Locale::forLanguageTag).or(declared::locale));
    return new Bundle(List.of(), parameters(), storedFiles, declared, region);
  }

  private JobSetup with(Kind kind, String name, String value) {
    return new JobSetup(
        Stream.concat(options.stream(), Stream.of(new Option(kind, name, value))).toList());
  }

  private Map<String, String> all(Kind kind) {
    Map<String, String> values = new TreeMap<>();
    options.stream().filter(it -> it.kind == kind).forEach(it -> values.put(it.name, it.value));
    return values;
  }

  private Optional<String> only(Kind kind) {
    return all(kind).values().stream().findAny();
  }
}
