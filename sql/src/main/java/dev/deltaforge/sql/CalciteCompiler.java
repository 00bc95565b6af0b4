package dev.deltaforge.sql;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.deploy.SqlCompiler;
import dev.deltaforge.sql.syntax.Refusal;
import dev.deltaforge.sql.syntax.Statement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Compiles a file of CREATE statements, and names the line of the first that is refused. */
public final class CalciteCompiler implements SqlCompiler {
  @Override
  public void compile(Path file, Optional<JavaJob> base, Path jar) throws IOException {
    String text = Files.readString(file);
    var script = new Script(base);
    for (Statement statement : Statement.allIn(text)) {
      try {
        script.add(statement);
      } catch (Refusal e) {
        throw refusal(file + ", line " + e.lineIn(statement), e.getMessage());
      }
    }
    try {
      JobJar.write(script.sources(), text, jar);
    } catch (JobJar.Uncompiled e) {
      throw refusal(file + ", line " + script.lineOf(e.className()), e.getMessage());
    } catch (Refusal e) {
      throw refusal(file.toString(), e.getMessage());
    }
  }

  private static DeltaForgeException refusal(String place, String problem) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE, "%s: %s. Nothing was deployed.".formatted(place, problem));
  }
}
