package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.UnfitJobException;
import java.io.IOException;
import java.net.URLClassLoader;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.jar.JarFile;
import java.util.regex.Pattern;

/** Holds a job of SQL against what was compiled or deployed before it. */
public final class EarlierSqlJobs {
  /** By the job's identity. Only jobs of an earlier compiler are here, so they are few. */
  private static final Map<String, Optional<String>> DOUBTS = new ConcurrentHashMap<>();

  private EarlierSqlJobs() {}

  public static boolean isSql(Start start) {
    return start.job().className().equals(SqlCompiler.JOB);
  }

  /**
   * A phase of each run and build. A job of an earlier compiler goes on only if today's makes the
   * same Java of each view, since the earlier one may have misread it.
   */
  public static RunResult around(Start start, Function<Start, RunResult> rest) {
    JobCode job = start.job();
    List<JarFile> jars = job.graph().loader() instanceof JobLoader own ? own.jars() : List.of();
    JarFile jar = jars.isEmpty() ? null : jars.get(jars.size() - 1);
    if (jar != null && jar.getEntry(SqlCompiler.MARK) == null) {
      Optional<String> doubt =
          DOUBTS
              .computeIfAbsent(job.identity(), it -> doubtIn(jar, job.graph()))
              .or(() -> narrowingIn(jar, start));
      if (doubt.isPresent()) {
        throw new UnfitJobException(
            """
            This job's SQL was compiled by release 0.4.0, which misread some queries. %s. Nothing \
            is published, and batches wait, until you deploy the file again with --sql. A copy is \
            job.sql in the store's %s."""
                .formatted(doubt.get(), job.jars().get(job.jars().size() - 1)));
      }
    }
    return rest.apply(start);
  }

  /** That compiler did not check kept records against a DECIMAL, which a later job may narrow. */
  private static Optional<String> narrowingIn(JarFile jar, Start start) {
    return start.job().graph().inputs().stream()
        .filter(it -> it.shape().holds(Shape.Scalar.DECIMAL))
        .map(Input::name)
        .filter(it -> jar.getEntry("generated/Sql_" + it + ".java") != null)
        .findFirst()
        .filter(
            table ->
                new Deployments(start.store())
                    .list().stream().anyMatch(it -> it.state() == DeploymentReport.Phase.RETIRED))
        .map(
            "The table %s may keep values of an earlier job that its DECIMALs cannot hold"
                ::formatted);
  }

  private static Optional<String> doubtIn(JarFile jar, Graph job) {
    try (URLClassLoader module = SqlJobs.module()) {
      Optional<SqlCompiler> compiler = SqlJobs.compilerIn(module);
      return compiler.isPresent()
          ? compiler.get().differenceFrom(jar, job)
          : Optional.of("This installation has no lib/sql to check it with");
    } catch (AbstractMethodError e) {
      return Optional.of("This installation's lib/sql is of that release too");
    } catch (IOException e) {
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "Cannot check the job's SQL: " + e, e);
    }
  }

  /**
   * Throws if a table or column differs from a kept one only in letter case. SQL takes them for the
   * same, but the store would drop the one and begin the other empty.
   */
  static void checkSpelling(Graph job, Deployment newest) {
    List<Map<String, String>> earlier =
        newest.andEarlier().stream().map(Deployment::inputs).toList();
    List<String> tables = job.inputs().stream().map(Input::name).toList();
    for (Input<?> input : job.inputs()) {
      refuseRespelled("table", input.name(), newest.inputs().keySet(), tables);
      for (String column : input.shape().names()) {
        String field = "(?iu)(?:\\{|, )(%s): ".formatted(Pattern.quote(column));
        List<String> kept =
            earlier.stream()
                .flatMap(
                    it ->
                        Pattern.compile(field).matcher(it.getOrDefault(input.name(), "")).results())
                .map(it -> it.group(1))
                .toList();
        refuseRespelled("column", column, kept, input.shape().names());
      }
    }
  }

  private static void refuseRespelled(
      String kind, String name, Collection<String> kept, List<String> declared) {
    Optional<String> other =
        kept.stream().filter(it -> it.equalsIgnoreCase(name) && !declared.contains(it)).findFirst();
    if (other.isPresent() && !kept.contains(name)) {
      throw new UnfitJobException(
          """
          The store keeps the %s %s as %s. Nothing was deployed. Spell it so in CREATE TABLE, \
          where the letter case cannot change. Queries may use any."""
              .formatted(kind, name, other.get()));
    }
  }
}
