package dev.deltaforge.launcher.description;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Names;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads and writes a {@link Description} as TOML. */
public final class DescriptionFile {
  private static final ObjectMapper TOML =
      new TomlMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_EMPTY);

  private DescriptionFile() {}

  public static Description read(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new DeltaForgeException(
          ErrorCode.NOT_FOUND,
          "There is no description of a cluster at %s. 'cluster up' or 'cluster new' makes one."
              .formatted(file));
    }
    try {
      return TOML.readValue(Files.readString(file), Description.class);
    } catch (UnrecognizedPropertyException e) {
      String name = e.getPropertyName();
      List<String> real = e.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
      throw unreadable(
          file, "there is no setting '%s'. %s".formatted(name, Names.hint(name, real)));
    } catch (JsonProcessingException e) {
      throw unreadable(file, e.getOriginalMessage() + ". A name with dots needs quotes.");
    }
  }

  public static void write(Path file, Description description) throws IOException {
    DiskFiles.writeDurably(file, TOML.writeValueAsString(description));
  }

  private static DeltaForgeException unreadable(Path file, String problem) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE, "Cannot read %s: %s Nothing was started.".formatted(file, problem));
  }
}
