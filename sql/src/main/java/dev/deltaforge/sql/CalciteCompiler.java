package dev.deltaforge.sql;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.deploy.SqlCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.jar.JarFile;

/** Compiles a file of CREATE statements, and names the line of the first that is refused. */
public final class CalciteCompiler implements SqlCompiler {
  @Override
  public void compile(Path file, Optional<JavaJob> base, Path jar) throws IOException {
    String text = Files.readString(file);
    Statement current = null;
    try {
      var script = new Script(base);
      for (Statement statement : Statement.allIn(text)) {
        current = statement;
        script.add(statement);
      }
      current = null;
      JobJar.write(script.sources(), text, jar);
    } catch (Refusal e) {
      String place = file + (current == null ? "" : ", line " + e.lineIn(current));
      String message = "%s: %s. Nothing was deployed.".formatted(place, e.getMessage());
      throw new DeltaForgeException(ErrorCode.BAD_USAGE, message);
    }
  }

  /** The jar has the old runtime too, so a fix of that must also change the Java that calls it. */
  @Override
  public Optional<String> differenceFrom(JarFile jar, Graph job) throws IOException {
    var script = new Script(Optional.empty());
    for (Graph.Table<?> table : job.tables()) {
      if (JobJar.sourceIn(jar, table.name()).contains(Modules.reading(table.name()))) {
        script.addJavaTable(table);
      }
    }
    for (Statement statement : Statement.allIn(JobJar.read(jar, "job.sql"))) {
      try {
        script.add(statement);
      } catch (Refusal e) {
        return Optional.of(
            "Its line %d is now refused: %s".formatted(e.lineIn(statement), e.getMessage()));
      }
    }
    List<String> changed = new ArrayList<>();
    Map<String, String> sources = script.sources();
    for (String view : script.views()) {
      String old =
          JobJar.sourceIn(jar, view)
              .replace("((Boolean) (true))", "Boolean.TRUE")
              .replace("((Boolean) (false))", "Boolean.FALSE");
      if (!old.equals(sources.get(Source.classOf(view)))) {
        changed.add(view);
      }
    }
    return changed.isEmpty()
        ? Optional.empty()
        : Optional.of("These views may have wrong rows: " + String.join(", ", changed));
  }
}
