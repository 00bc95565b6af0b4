package dev.deltaforge.engine.job;

import dev.deltaforge.protocol.LocalPaths;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * Makes a job's paths comparable between processes. A function may capture the path of a declared
 * file or of its scratch folder, and each process has those in another place.
 */
public final class LocalPlaces {

  private LocalPlaces() {}

  /** What remains of a declared file's path holds the checksum of the file's contents. */
  public static String removeFrom(String text) {
    if (!text.contains("/deltaforge-")) {
      return text;
    }
    Path temporary =
        LocalPaths.real(Path.of(System.getProperty("java.io.tmpdir")).toAbsolutePath());
    String scratch =
        Pattern.quote(temporary.resolve("deltaforge-scratch-").toString()) + "[\\w-]+(/files)?";
    Path files = CopyFolder.place();
    String inUrls = files.toUri().getRawPath().replaceFirst("/$", "");
    return text.replace(files.toString(), "(files)")
        .replace(inUrls, "(files)")
        .replaceAll(scratch, "(scratch)");
  }
}
