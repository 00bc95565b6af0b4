package dev.deltaforge.engine.job;

import dev.deltaforge.engine.job.ClassPath.Resource;
import dev.deltaforge.engine.job.LoadRecord.Kind;
import dev.deltaforge.guard.GuardedLoader;
import dev.deltaforge.guard.Jars;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarFile;

/** A module's view of its job's jars, which notes all that the module asks of them. */
record ModuleJars(ClassPath all, LoadRecord record, GuardedLoader loader) implements Jars {

  List<Resource> find(String name) {
    record.note(Kind.ENTRY, name);
    return all.find(name);
  }

  List<URL> urlsOf(String name) {
    return find(name).stream().map(resource -> ResourceUrls.of(resource, this)).toList();
  }

  @Override
  public List<Path> paths() {
    return all.paths();
  }

  @Override
  public boolean open(Path path) {
    try {
      if (!all.provide(path)) {
        return false;
      }
    } catch (IOException e) {
      loader.guard().noteFault("Cannot write %s: %s".formatted(path, e));
    }
    record.note(Kind.JAR, path.getFileName().toString());
    return true;
  }

  @Override
  public void noteUseOfManifest() {
    record.note(Kind.ENTRY, JarFile.MANIFEST_NAME);
  }
}
