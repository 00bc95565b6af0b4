package dev.deltaforge.guard;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.spi.FileTypeDetector;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;

/**
 * Answers {@link java.nio.file.Files#probeContentType} as the JDK does, but with a table of our own
 * in place of the machine's {@code mime.types}, so that all machines agree. Thread-safe.
 */
final class ContentTypes {
  private List<FileTypeDetector> detectors;
  private Map<String, String> byExtension;

  /** Returns the type, or null if it is unknown. */
  String of(Path file, ClassLoader job) {
    try {
      for (FileTypeDetector detector : detectorsOf(job)) {
        String type = detector.probeContentType(file);
        if (type != null) {
          return type;
        }
      }
      String name = Objects.toString(file.getFileName(), "");
      for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1)) {
        String type = table().get(name.substring(dot + 1));
        if (type != null) {
          return type.toLowerCase(Locale.ROOT);
        }
      }
      return URLConnection.guessContentTypeFromName(name);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized List<FileTypeDetector> detectorsOf(ClassLoader job) {
    if (detectors == null) {
      detectors =
          ServiceLoader.load(FileTypeDetector.class, job).stream()
              .map(ServiceLoader.Provider::get)
              .toList();
    }
    return detectors;
  }

  private synchronized Map<String, String> table() throws IOException {
    if (byExtension == null) {
      Map<String, String> table = new HashMap<>();
      try (InputStream in = ContentTypes.class.getResourceAsStream("mime.types")) {
        new String(in.readAllBytes(), StandardCharsets.UTF_8)
            .lines()
            .filter(line -> !line.startsWith("#"))
            .map(line -> List.of(line.split(" ")))
            .forEach(
                words -> words.stream().skip(1).forEach(it -> table.putIfAbsent(it, words.get(0))));
      }
      byExtension = table;
    }
    return byExtension;
  }
}
