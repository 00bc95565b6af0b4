package dev.deltaforge.testkit;

import dev.deltaforge.engine.job.ClassPath;
import dev.deltaforge.guard.Scratch;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Shows a job all that its test's class loader finds. A deployment has only jars, so a folder of
 * classes appears as one, which is packed if the job opens it.
 */
final class TestClassPath implements ClassPath {
  private final ClassLoader loader;
  private final Scratch packed = new Scratch();

  /** The jar for each jar or folder of the loader. Guarded by this. */
  private final Map<Path, Path> jars = new LinkedHashMap<>();

  TestClassPath(ClassLoader loader) {
    this.loader = loader;
    Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(Path::of)
        .forEach(this::jarOf);
    if (loader instanceof URLClassLoader own) {
      Stream.of(own.getURLs()).forEach(url -> jarOf(Path.of(pathOf(url))));
    }
  }

  @Override
  public List<Resource> find(String name) {
    return loader.resources(name).map(url -> resourceAt(url, name)).toList();
  }

  private Resource resourceAt(URL url, String name) {
    String path = pathOf(url);
    int end = path.indexOf("!/");
    return end >= 0
        ? new Entry(jarOf(Path.of(path.substring(0, end))), path.substring(end + 2), url)
        : new Entry(jarOf(folderOf(Path.of(path), name)), name, url);
  }

  private static Path folderOf(Path file, String name) {
    Path folder = file.normalize();
    for (int depth = Path.of("/", name).normalize().getNameCount(); depth > 0; depth--) {
      folder = folder.resolve("..");
    }
    return folder;
  }

  private static String pathOf(URL url) {
    String path = url.getPath().replaceFirst("^file:", "").replace("+", "%2B");
    return URLDecoder.decode(path, StandardCharsets.UTF_8);
  }

  private synchronized Path jarOf(Path source) {
    return jars.computeIfAbsent(
        source.toAbsolutePath().normalize(),
        it -> Files.isDirectory(it) ? packed.folder().resolve(jars.size() + ".jar") : it);
  }

  @Override
  public synchronized List<Path> paths() {
    return List.copyOf(jars.values());
  }

  @Override
  public synchronized boolean provide(Path path) throws IOException {
    for (Map.Entry<Path, Path> jar : jars.entrySet()) {
      if (jar.getValue().equals(path)) {
        if (Files.isDirectory(jar.getKey()) && !Files.exists(path)) {
          pack(jar.getKey(), path);
        }
        return true;
      }
    }
    return false;
  }

  private static void pack(Path folder, Path jar) throws IOException {
    try (Stream<Path> files = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      List<Path> entries = files.skip(1).sorted().toList();
      try (var out = new ZipOutputStream(Files.newOutputStream(jar))) {
        for (Path file : entries) {
          out.putNextEntry(
              new ZipEntry(folder.relativize(file) + (Files.isDirectory(file) ? "/" : "")));
          if (Files.isRegularFile(file)) {
            Files.copy(file, out);
          }
        }
      }
    }
  }

  @Override
  public List<JarFile> jarFiles() {
    return List.of();
  }

  private record Entry(Path jar, String name, URL source) implements Resource {
    @Override
    public long size() throws IOException {
      return source.openConnection().getContentLengthLong();
    }

    @Override
    public InputStream open() throws IOException {
      return source.openStream();
    }

    @Override
    public Manifest manifest() throws IOException {
      return source.openConnection() instanceof JarURLConnection it ? it.getManifest() : null;
    }
  }
}
