package dev.deltaforge.iceberg;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.protocol.ConnectorSpec;
import java.time.Duration;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A sink's or source's URL and options, checked.
 *
 * @param versions how many snapshots each table keeps
 * @param grace how long files outlast their snapshots, for queries that are still running
 */
record Settings(String location, String namespace, String prefix, int versions, Duration grace) {
  static final String SCHEME = "iceberg:";

  /** These are passed on to Iceberg's REST client. */
  static final Set<String> REST_OPTIONS = Set.of("warehouse", "scope", "oauth2-server-uri");

  static final Set<String> OPTIONS =
      Stream.concat(REST_OPTIONS.stream(), Stream.of("namespace", "prefix", "versions", "grace"))
          .collect(Collectors.toUnmodifiableSet());

  private static final String LOCATION =
      "(?:/|file:/|hdfs://|s3://)[^\\x00?#]*|https?://(?:[\\w.~%-]+@)?[\\w.:\\[\\]-]+(?:/[\\w.~%/-]*)?";
  private static final Pattern SOURCE =
      Pattern.compile(SCHEME + "(" + LOCATION + ")#([\\w-]+(?:\\.[\\w-]+)*)\\.[\\w-]+");

  /** Returns where a source's table is. A source keeps nothing there. */
  static Settings ofSource(ConnectorSpec spec) {
    Matcher url = SOURCE.matcher(spec.url());
    require(
        url.matches(),
        "Write iceberg:LOCATION#NAMESPACE.TABLE, where LOCATION is a warehouse's absolute path, hdfs://…, s3://…, or a REST catalog's https://HOST/PATH.");
    checkRestOptions(spec, url.group(1));
    return new Settings(url.group(1).replaceFirst("/+$", ""), url.group(2), "", 0, Duration.ZERO);
  }

  static Settings of(ConnectorSpec spec) {
    String location = spec.url().substring(SCHEME.length()).replaceFirst("/+$", "");
    require(
        !location.startsWith("s3:"),
        "Iceberg tables in a bucket need a catalog. Add the sink as iceberg:https://HOST/PATH, for a REST catalog whose warehouse is in that bucket.");
    require(
        location.matches(LOCATION),
        "Write the sink's URL as iceberg: and then an absolute path, hdfs://…, or a REST catalog's https://HOST/PATH.");
    checkRestOptions(spec, location);
    return new Settings(
        location,
        option(
            spec,
            "namespace",
            "deltaforge",
            "[\\w-]{1,64}(\\.[\\w-]{1,64})*",
            "a name, or several joined by dots"),
        option(spec, "prefix", "", "\\w{0,64}", "up to 64 letters, digits and underscores"),
        Integer.parseInt(
            option(spec, "versions", "48", "[1-9]\\d{0,3}", "a number from 1 to 9999")),
        Duration.ofSeconds(
            Long.parseLong(option(spec, "grace", "3600", "\\d{1,9}", "a number of seconds"))));
  }

  boolean isRest() {
    return location.startsWith("http");
  }

  private static void checkRestOptions(ConnectorSpec spec, String location) {
    for (String name : REST_OPTIONS) {
      // Iceberg would send the value of that variable of the server's environment.
      option(spec, name, "-", "(?!env:).+", "a text that does not begin with env:");
      require(
          location.startsWith("http") || !spec.options().containsKey(name),
          "The option '%s' is only for a REST catalog.".formatted(name));
    }
  }

  private static String option(
      ConnectorSpec spec, String name, String usual, String pattern, String wanted) {
    String value = spec.options().getOrDefault(name, usual);
    require(value.matches(pattern), "The option '%s' is %s.".formatted(name, wanted));
    return value;
  }
}
