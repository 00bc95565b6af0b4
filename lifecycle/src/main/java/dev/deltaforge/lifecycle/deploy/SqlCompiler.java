package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.api.graph.Graph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** The optional module that makes a job of SQL. Only {@code init} and {@code deploy} load it. */
public interface SqlCompiler {
  /** The class of every such job. */
  String JOB = "generated.SqlJob";

  /** A job that the SQL's job includes, and whose tables its views may read. */
  record JavaJob(String className, Graph graph) {}

  /**
   * Writes a jar that needs only the API, and the Java job's jars. The same text gives the same.
   */
  void compile(Path file, Optional<JavaJob> base, Path jar) throws IOException;
}
