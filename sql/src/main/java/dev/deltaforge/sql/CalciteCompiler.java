package dev.deltaforge.sql;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.deploy.SqlCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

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
}
