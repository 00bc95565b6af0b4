package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.engine.job.Declarations;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * The bundle that a user asks for, with paths on this machine.
 *
 * @param jars the job's and its libraries'; none for a built-in job
 * @param zone if empty, the one that the declarations name; or else that of the live job, or in a
 *     new store that of this process
 * @param locale likewise
 */
public record JobSpec(
    List<Path> jars,
    Map<String, String> parameters,
    Map<String, Path> files,
    Declarations declarations,
    Optional<ZoneId> zone,
    Optional<Locale> locale) {
  public JobSpec {
    zone = zone.or(declarations::zone);
    locale = locale.or(declarations::locale);
  }

  /** Returns a job that has only jars and parameters. */
  public static JobSpec of(List<Path> jars, Map<String, String> parameters) {
    return new JobSpec(
        jars, parameters, Map.of(), Declarations.NONE, Optional.empty(), Optional.empty());
  }
}
