package dev.deltaforge.engine.job;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.engine.job.LoadRecord.Kind;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * What a module can use of the JVM's rules for time zones. A patch of Java changes them, and leaves
 * the job's identity as it is.
 */
public enum TimeZoneRules {
  /** Those of all zones, for a module that has loaded a class which can name a zone. */
  OF_ANY_ZONE,
  /** Those of the job's default zone, which even {@code String.format} can use. */
  OF_DEFAULT_ZONE;

  private static final Pattern NAMES_ZONES =
      Pattern.compile(
          """
          java\\.time\\.(ZoneId|ZonedDateTime|zone\\..*|chrono\\.ChronoZonedDateTime|format\\.DateTimeFormatter)\
          |java\\.util\\.(TimeZone|(Gregorian)?Calendar(\\$Builder)?)\
          |java\\.text\\.(SimpleDate|Date|Message)Format""");

  private static final Map<String, Long> HASHES = new ConcurrentHashMap<>();

  static boolean areReachedThrough(String className) {
    return className.startsWith("java.") && NAMES_ZONES.matcher(className).matches();
  }

  /** Names this JVM's rules. A program that embeds the engine may have added zones. */
  public static String edition() {
    return ZoneRulesProvider.getVersions("UTC").lastKey()
        + " with "
        + ZoneRulesProvider.getAvailableZoneIds().size()
        + " zones";
  }

  int key() {
    return Kind.ZONE_RULES.keyOf(name());
  }

  long hashFor(Bundle bundle) {
    return this == OF_ANY_ZONE
        ? Hashing.xxh3_64().hashCharsToLong(edition())
        : HASHES.computeIfAbsent(bundle.region().zone(), TimeZoneRules::hashOfZone);
  }

  private static long hashOfZone(String id) {
    ZoneRules rules = ZoneId.of(id).getRules();
    return Hashing.xxh3_64()
        .hashCharsToLong(rules.getTransitions() + " " + rules.getTransitionRules());
  }
}
