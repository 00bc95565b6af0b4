package dev.deltaforge.sql;

import dev.deltaforge.api.Job;
import dev.deltaforge.lifecycle.deploy.SqlCompiler;
import dev.deltaforge.sql.runtime.Values;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.io.file.PathUtils;
import org.eclipse.jdt.core.compiler.batch.BatchCompiler;

/** Compiles a job's Java. Its jar also has that Java and the SQL, for people to read. */
final class JobJar {
  private JobJar() {}

  static void write(Map<String, String> sources, String sql, Path jar) throws IOException {
    Path root = Files.createTempDirectory(jar.getParent(), "classes");
    try (var out = new ZipOutputStream(Files.newOutputStream(jar))) {
      Files.writeString(root.resolve("job.sql"), sql);
      Files.createFile(root.resolve(SqlCompiler.MARK));
      Path folder = Files.createDirectory(root.resolve("generated"));
      for (var source : sources.entrySet()) {
        Files.writeString(folder.resolve(source.getKey() + ".java"), source.getValue());
      }
      Path runtime = Files.createDirectories(root.resolve("dev/deltaforge/sql/runtime"));
      for (String name : new String[] {"Numbers", "Texts", "Times", "Values"}) {
        try (var in = Values.class.getResourceAsStream(name + ".class")) {
          Files.copy(in, runtime.resolve(name + ".class"));
        }
      }
      compile(root, folder);
      try (Stream<Path> all = Files.walk(root)) {
        for (Path file : all.filter(Files::isRegularFile).sorted().toList()) {
          var entry = new ZipEntry(root.relativize(file).toString());
          entry.setTimeLocal(LocalDateTime.of(2027, 1, 1, 0, 0));
          out.putNextEntry(entry);
          Files.copy(file, out);
        }
      }
    } finally {
      PathUtils.deleteDirectory(root);
    }
  }

  /** Returns the text of an entry, or an empty one if there is none. */
  static String read(JarFile jar, String name) throws IOException {
    ZipEntry entry = jar.getEntry(name);
    try (InputStream in =
        entry == null ? InputStream.nullInputStream() : jar.getInputStream(entry)) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  static String sourceIn(JarFile jar, String table) throws IOException {
    return read(jar, "generated/" + Source.classOf(table) + ".java");
  }

  /** Only Java's limits should fail this, as with an IN list of thousands. */
  private static void compile(Path root, Path folder) {
    Path api =
        Path.of(
            URI.create(Job.class.getProtectionDomain().getCodeSource().getLocation().toString()));
    String options = "-17 -nowarn -proc:none -g:source -encoding UTF-8 -maxProblems 1 -Xemacs";
    var errors = new StringWriter();
    var out = new PrintWriter(errors);
    String command = "%s -cp \"%s\" -cp \"%s\" \"%s\"".formatted(options, api, root, folder);
    if (!BatchCompiler.compile(command, out, out, null)) {
      String problem = errors.toString().lines().findFirst().orElse("").replace(folder + "/", "");
      throw Refusal.at(0, "A view is too large for Java (%s). Divide it".formatted(problem));
    }
  }
}
