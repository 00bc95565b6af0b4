package dev.deltaforge.engine.job;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.jar.JarFile;

/** The class path of a job that has a bundle. */
public final class DeployedJars implements ClassPath {
  private final List<LocalJar> jars;

  /** Opens the jars, and holds the bytes of only one at a time. */
  public DeployedJars(Collection<BundleFile> stored, Function<BundleFile, byte[]> bytes) {
    jars = stored.stream().map(jar -> new LocalJar(jar, bytes.apply(jar))).toList();
  }

  @Override
  public List<Resource> find(String name) {
    return jars.stream().flatMap(jar -> jar.find(name).stream()).toList();
  }

  @Override
  public List<Path> paths() {
    return jars.stream().map(LocalJar::path).toList();
  }

  @Override
  public boolean provide(Path path) throws IOException {
    for (LocalJar jar : jars) {
      if (jar.path().equals(path)) {
        jar.provide();
        return true;
      }
    }
    return false;
  }

  @Override
  public List<JarFile> jarFiles() {
    return jars.stream().map(LocalJar::entries).toList();
  }
}
