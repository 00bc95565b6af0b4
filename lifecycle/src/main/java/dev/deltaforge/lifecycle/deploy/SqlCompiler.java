package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.api.graph.Graph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.jar.JarFile;

/** The optional module that makes a job of SQL. Servers load it only to check an old job. */
public interface SqlCompiler {
  /** The class of every such job. */
  String JOB = "generated.SqlJob";

  /** An entry of each jar. Rename it when a fix changes what an accepted query means. */
  String MARK = "compiler-2";

  /** A job that the SQL's job includes, and whose tables its views may read. */
  record JavaJob(String className, Graph graph) {}

  /**
   * Writes a jar that needs only the API, and the Java job's jars. The same text gives the same.
   */
  void compile(Path file, Optional<JavaJob> base, Path jar) throws IOException;

  /** Names the views in an earlier compiler's jar that this one refuses, or makes other Java of. */
  Optional<String> differenceFrom(JarFile jar, Graph job) throws IOException;
}
