package dev.deltaforge.engine.job;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarFile;
import java.util.jar.Manifest;

/**
 * The jars of a loaded job. Each has a path, as under {@code java -cp}. Few jobs open a jar
 * themselves, so its file need not exist until one does. Thread-safe.
 */
public interface ClassPath {
  /** An entry of a jar, which can be read without the jar's file. */
  interface Resource {
    Path jar();

    String name();

    long size() throws IOException;

    InputStream open() throws IOException;

    /** Returns the manifest of the jar, or null. */
    Manifest manifest() throws IOException;
  }

  /** Returns the entries of this name, in the order of searching. */
  List<Resource> find(String name);

  List<Path> paths();

  /** Returns whether the path is that of a jar, and if so sees to it that the file exists. */
  boolean provide(Path path) throws IOException;

  /** Returns the jars of the job's bundle. A job under test has none. */
  List<JarFile> jarFiles();
}
