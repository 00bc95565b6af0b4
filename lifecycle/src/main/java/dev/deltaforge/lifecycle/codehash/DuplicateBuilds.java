package dev.deltaforge.lifecycle.codehash;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * Finds two builds of a job among its jars, as a folder has after a change of version without a
 * clean build. The first jar would win, and that is usually the old one. Libraries may overlap.
 */
public final class DuplicateBuilds {
  private DuplicateBuilds() {}

  /**
   * Throws if two jars differ in one of the job's own classes or, if both have the job's class, in
   * any class or resource.
   *
   * @param names those of the files, in their order
   */
  public static void refuse(String jobClass, List<JarFile> files, List<String> names) {
    Jars jars = new Jars(files, jobClass);
    String main = jobClass.replace('.', '/') + ".class";
    for (int first = 0; first < files.size(); first++) {
      boolean hasJob = files.get(first).getJarEntry(main) != null;
      for (JarEntry entry : files.get(first).versionedStream().toList()) {
        String name = entry.getName();
        boolean isOwn = name.endsWith(".class") && jars.isOwn(name);
        if ((name.startsWith("META-INF/") && !name.startsWith("META-INF/services/"))
            || name.equals("module-info.class")
            || !(isOwn || hasJob)) {
          continue;
        }
        for (int later = first + 1; later < files.size(); later++) {
          JarEntry other = files.get(later).getJarEntry(name);
          if (other != null
              && other.getCrc() != entry.getCrc()
              && (isOwn || files.get(later).getJarEntry(main) != null)) {
            throw new DeltaForgeException(
                ErrorCode.BAD_USAGE,
                """
                %s and %s have different builds of %s, and only one could be used. Nothing was \
                deployed. Remove the old jar, as `mvn clean package` does, or name only the right \
                jars with --jar."""
                    .formatted(names.get(first), names.get(later), name));
          }
        }
      }
    }
  }
}
