package dev.deltaforge.sql;

import dev.deltaforge.sql.runtime.Numbers;
import dev.deltaforge.sql.runtime.Rules;
import dev.deltaforge.sql.runtime.Texts;
import dev.deltaforge.sql.runtime.Times;
import dev.deltaforge.sql.runtime.Values;
import dev.deltaforge.sql.runtime.Windows;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.eclipse.jdt.core.compiler.CharOperation;
import org.eclipse.jdt.internal.compiler.ClassFile;
import org.eclipse.jdt.internal.compiler.CompilationResult;
import org.eclipse.jdt.internal.compiler.Compiler;
import org.eclipse.jdt.internal.compiler.DefaultErrorHandlingPolicies;
import org.eclipse.jdt.internal.compiler.batch.CompilationUnit;
import org.eclipse.jdt.internal.compiler.classfmt.ClassFileReader;
import org.eclipse.jdt.internal.compiler.classfmt.ClassFormatException;
import org.eclipse.jdt.internal.compiler.env.INameEnvironment;
import org.eclipse.jdt.internal.compiler.env.NameEnvironmentAnswer;
import org.eclipse.jdt.internal.compiler.impl.CompilerOptions;
import org.eclipse.jdt.internal.compiler.problem.DefaultProblemFactory;

/** Compiles a job's Java in memory. Its jar also has that Java and the SQL, for people to read. */
final class JobJar {
  private static final String FOLDER = "generated/";
  private static final LocalDateTime ALWAYS = LocalDateTime.of(2027, 1, 1, 0, 0);
  private static final List<Class<?>> RUNTIME =
      List.of(Numbers.class, Rules.class, Texts.class, Times.class, Values.class, Windows.class);

  private JobJar() {}

  /** A class is beyond Java's limits, as is one with an IN list of thousands. */
  static final class Uncompiled extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final String className;

    Uncompiled(CompilationResult result) {
      super(
          "This is too large for Java (%s). Divide it into views, or put long lists in tables"
              .formatted(result.getErrors()[0].getMessage()));
      className = new String(result.getCompilationUnit().getMainTypeName());
    }

    String className() {
      return className;
    }
  }

  static void write(Map<String, String> sources, String sql, Path jar) throws IOException {
    Map<String, byte[]> entries = new TreeMap<>();
    entries.put("job.sql", sql.getBytes(StandardCharsets.UTF_8));
    sources.forEach(
        (name, java) ->
            entries.put(FOLDER + name + ".java", java.getBytes(StandardCharsets.UTF_8)));
    for (Class<?> type : RUNTIME) {
      String file = type.getName().replace('.', '/') + ".class";
      entries.put(file, classFile(file));
    }
    compile(sources, entries);
    try (var out = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (var entry : entries.entrySet()) {
        var header = new ZipEntry(entry.getKey());
        header.setTimeLocal(ALWAYS);
        out.putNextEntry(header);
        out.write(entry.getValue());
      }
    }
  }

  private static void compile(Map<String, String> sources, Map<String, byte[]> classes) {
    var options =
        new CompilerOptions(
            Map.of(
                CompilerOptions.OPTION_Compliance, CompilerOptions.VERSION_17,
                CompilerOptions.OPTION_Source, CompilerOptions.VERSION_17,
                CompilerOptions.OPTION_TargetPlatform, CompilerOptions.VERSION_17,
                CompilerOptions.OPTION_SourceFileAttribute, CompilerOptions.GENERATE));
    new Compiler(
            new OwnClasses(),
            DefaultErrorHandlingPolicies.proceedWithAllProblems(),
            options,
            result -> {
              if (result.hasErrors()) {
                throw new Uncompiled(result);
              }
              for (ClassFile made : result.getClassFiles()) {
                classes.put(new String(made.fileName()) + ".class", made.getBytes());
              }
            },
            new DefaultProblemFactory())
        .compile(
            sources.entrySet().stream()
                .map(
                    it ->
                        new CompilationUnit(
                            it.getValue().toCharArray(), it.getKey() + ".java", null))
                .toArray(CompilationUnit[]::new));
  }

  private static byte[] classFile(String path) {
    try (InputStream in = JobJar.class.getClassLoader().getResourceAsStream(path)) {
      return in == null ? null : in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Shows the compiler the JDK, the API and the runtime as this process has them. */
  private static final class OwnClasses implements INameEnvironment {
    @Override
    public NameEnvironmentAnswer findType(char[][] name) {
      String path = new String(CharOperation.concatWith(name, '/')) + ".class";
      byte[] bytes = path.startsWith("java/") || path.startsWith("dev/") ? classFile(path) : null;
      try {
        return bytes == null
            ? null
            : new NameEnvironmentAnswer(new ClassFileReader(bytes, path.toCharArray()), null);
      } catch (ClassFormatException e) {
        throw new IllegalStateException(path + " cannot be read", e);
      }
    }

    @Override
    public NameEnvironmentAnswer findType(char[] name, char[][] inPackage) {
      return findType(CharOperation.arrayConcat(inPackage, name));
    }

    @Override
    public boolean isPackage(char[][] parent, char[] name) {
      return Character.isLowerCase(name[0])
          && (parent != null || List.of("java", "dev", "generated").contains(new String(name)));
    }

    @Override
    public void cleanup() {}
  }
}
