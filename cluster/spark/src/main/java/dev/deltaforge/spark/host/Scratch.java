package dev.deltaforge.spark.host;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;

/** An executor's folder for spills, in the first usable one of Spark's local directories. */
public final class Scratch {
  private static volatile Path current;

  private Scratch() {}

  /** Makes a new folder for this process, which serves one application at a time. */
  public static Path create(SparkConf conf) throws IOException {
    // As YARN, a standalone worker and Kubernetes name them, in the order in which Spark looks.
    String folders =
        Stream.of("LOCAL_DIRS", "SPARK_EXECUTOR_DIRS", "SPARK_LOCAL_DIRS")
            .map(System::getenv)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(conf.get("spark.local.dir", System.getProperty("java.io.tmpdir")));
    IOException failure = null;
    for (String folder : folders.split("[,:]", -1)) {
      try {
        current =
            Files.createTempDirectory(Files.createDirectories(Path.of(folder)), "deltaforge-");
        return current;
      } catch (IOException e) {
        failure = e;
      }
    }
    throw failure;
  }

  public static Path current() {
    return current;
  }

  /** Deletes a folder and all that is in it, as far as it can. */
  public static void delete(File folder) {
    File[] files = Files.isSymbolicLink(folder.toPath()) ? null : folder.listFiles();
    if (files != null) {
      Stream.of(files).forEach(Scratch::delete);
    }
    folder.delete();
  }
}
