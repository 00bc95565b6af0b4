package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.engine.job.Region;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/** Turns a file of SQL into one more jar of a bundle, whose job is {@link SqlCompiler#JOB}. */
public final class SqlJobs {
  /** Stands for no Java job where a name is needed, as in a cluster's description. */
  public static final String NO_PIPELINE = "none";

  private SqlJobs() {}

  /** Returns the bundle with that jar, which lasts until this process ends. */
  public static JobSpec compile(Path file, Optional<String> pipeline, JobSpec spec) {
    List<Path> jars = new ArrayList<>(spec.jars());
    Optional<SqlCompiler.JavaJob> base = Optional.empty();
    if (pipeline.isPresent() && !pipeline.get().equals(NO_PIPELINE)) {
      var region = Optional.of(Region.first(spec.zone(), spec.locale()));
      CandidateJob job = Deployer.read(pipeline.get(), spec, region);
      base = Optional.of(new SqlCompiler.JavaJob(job.className(), job.graph()));
      if (jars.isEmpty()) {
        CandidateJob.builtIn().forEach(it -> jars.add(it.toPath()));
      }
    } else if (!jars.isEmpty()) {
      throw refusal("Name the job in those jars with --pipeline");
    }
    try (URLClassLoader module = module()) {
      Path jar = Files.createTempDirectory("deltaforge-sql").resolve("sql.jar");
      jar.getParent().toFile().deleteOnExit();
      jar.toFile().deleteOnExit();
      BundleWriters.readClosed(JobSpec.of(List.of(file), spec.parameters()), () -> file);
      compilerIn(module)
          .orElseThrow(() -> refusal("This installation has no lib/sql. Use the whole archive"))
          .compile(file, base, jar);
      jars.add(jar);
    } catch (IOException e) {
      throw refusal("Cannot compile %s: %s".formatted(file, e));
    }
    return new JobSpec(
        jars, spec.parameters(), spec.files(), spec.declarations(), spec.zone(), spec.locale());
  }

  private static DeltaForgeException refusal(String problem) {
    return new DeltaForgeException(ErrorCode.BAD_USAGE, problem + ". Nothing was deployed.");
  }

  static Optional<SqlCompiler> compilerIn(ClassLoader module) {
    return ServiceLoader.load(SqlCompiler.class, module).findFirst();
  }

  /** Its libraries stay off the class path of servers and workers. */
  static URLClassLoader module() throws IOException {
    List<URL> urls = new ArrayList<>();
    File[] jars = new File(System.getProperty("deltaforge.home", "/"), "lib/sql").listFiles();
    for (File jar : jars == null ? new File[0] : jars) {
      urls.add(jar.toURI().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new), SqlJobs.class.getClassLoader());
  }
}
