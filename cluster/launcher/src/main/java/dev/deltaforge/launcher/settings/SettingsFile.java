package dev.deltaforge.launcher.settings;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.DiskFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** The settings of one program. A later value replaces an earlier one of the same name. */
final class SettingsFile {
  private final Map<String, String> values = new TreeMap<>();

  SettingsFile() {}

  /** Returns the settings in one of this package's resources. */
  static SettingsFile defaults(String name) {
    Properties properties = new Properties();
    try (InputStream in = SettingsFile.class.getResourceAsStream(name + ".properties")) {
      properties.load(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    SettingsFile settings = new SettingsFile();
    properties.forEach((key, value) -> settings.set(key.toString(), value));
    return settings;
  }

  SettingsFile set(String name, Object value) {
    values.put(name, value.toString());
    return this;
  }

  SettingsFile setAll(SettingsFile others) {
    values.putAll(others.values);
    return this;
  }

  /** Adds those of the description's settings that are meant for {@code program}. */
  SettingsFile described(ClusterFolder cluster, String program) {
    cluster
        .description()
        .settings()
        .forEach(
            (name, value) -> {
              if (programOf(name).equals(program)) {
                set(name.replaceFirst("^zookeeper\\.", ""), value);
              }
            });
    return this;
  }

  void writeProperties(Path file) throws IOException {
    Properties properties = new Properties();
    properties.putAll(values);
    // A stream gets all but ASCII escaped. ZooKeeper reads Latin-1, and Spark UTF-8.
    var text = new ByteArrayOutputStream();
    properties.store(text, "Generated at each start. Make changes in cluster.toml.");
    DiskFiles.write(file, text.toString(US_ASCII));
  }

  void writeXml(Path file) throws IOException {
    StringBuilder xml = new StringBuilder("<configuration>\n");
    values.forEach(
        (name, value) ->
            xml.append(
                "  <property><name>%s</name><value>%s</value></property>\n"
                    .formatted(escaped(name), escaped(value))));
    DiskFiles.write(file, xml + "</configuration>\n");
  }

  private static String programOf(String name) {
    return name.startsWith("spark.") || name.startsWith("zookeeper.")
        ? name.substring(0, name.indexOf('.'))
        : "hadoop";
  }

  private static String escaped(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }
}
