package dev.deltaforge.engine.job;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.Serializable;
import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a job may use besides its jars, parameters and files. The names of the components are stored
 * as JSON, and each component is sorted.
 *
 * @param variables the job's environment variables, from {@code --env}
 * @param properties the job's system properties, from {@code --property}
 * @param secrets the names of the variables that a costly map reads from its own process
 * @param absent what the job does not find, even on a machine that has it
 * @param nativeLibraries from {@code --allow-native}
 */
public record Declarations(
    Map<String, String> variables,
    Map<String, String> properties,
    Set<String> secrets,
    Set<String> absent,
    Set<String> nativeLibraries)
    implements Serializable {
  public static final Declarations NONE =
      new Declarations(Map.of(), Map.of(), Set.of(), Set.of(), Set.of());

  public Declarations {
    variables = Collections.unmodifiableMap(new TreeMap<>(variables));
    properties = Collections.unmodifiableMap(new TreeMap<>(properties));
    secrets = Collections.unmodifiableSet(new TreeSet<>(secrets));
    absent = Collections.unmodifiableSet(new TreeSet<>(absent));
    nativeLibraries = Collections.unmodifiableSet(new TreeSet<>(nativeLibraries));
    if (variables.containsKey("")
        || properties.containsKey("")
        || absent.contains("")
        || nativeLibraries.contains("")) {
      throw refusal("--env, --property, --absent and --allow-native each need a name.");
    }
    for (String name : secrets) {
      if (!name.matches("[A-Za-z_][A-Za-z0-9_]*")) {
        // The text may be the secret itself, and so is not repeated.
        throw refusal(
            "--secret takes only the name of an environment variable. Set its value in the"
                + " environment of the processes that run the job.");
      } else if (variables.containsKey(name)) {
        throw refusal("%s has both --env and --secret. Choose one.".formatted(name));
      }
    }
    for (String name : absent) {
      if (variables.containsKey(name) || properties.containsKey(name) || secrets.contains(name)) {
        throw refusal("%s is both declared and --absent. Choose one.".formatted(name));
      }
    }
  }

  /** Returns the time zone that these settings would give a JVM, if they name one. */
  public Optional<ZoneId> zone() {
    String property = properties.getOrDefault("user.timezone", "");
    String name = property.isEmpty() ? variables.getOrDefault("TZ", "") : property;
    if (name.isEmpty()) {
      return Optional.empty();
    }
    String id = name.replaceFirst("^:", "");
    // Java and the C library give opposite signs to an offset in TZ.
    boolean isOffset = !property.isEmpty() && !TimeZone.getTimeZone(id).getID().equals("GMT");
    if (!isOffset && !List.of(TimeZone.getAvailableIDs()).contains(id)) {
      throw refusal(
          "%s=%s names no time zone such as Asia/Tokyo. Give the job's zone with --time-zone."
              .formatted(property.isEmpty() ? "TZ" : "user.timezone", name));
    }
    return Optional.of(TimeZone.getTimeZone(id).toZoneId());
  }

  /** Returns the locale that these settings would give a JVM, if they name one. */
  public Optional<Locale> locale() {
    String country = properties.getOrDefault("user.country", "");
    return Optional.ofNullable(properties.get("user.language"))
        .map(language -> Locale.forLanguageTag(language.replace('_', '-') + "-" + country));
  }

  private static DeltaForgeException refusal(String message) {
    return new DeltaForgeException(ErrorCode.BAD_USAGE, message);
  }
}
