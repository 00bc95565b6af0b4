package dev.deltaforge.guard;

import java.time.ZoneId;
import java.util.Locale;
import java.util.TimeZone;

/** A job has the time zone and locale of its deployment on any JVM, and cannot change the JVM's. */
final class DefaultsRules {
  // Loops over rows ask for both defaults, so no stack is walked until some job's differs.
  private static volatile boolean anyZoneDiffers;
  private static volatile boolean anyLocaleDiffers;

  private final Guard guard;
  private final TimeZone zone;
  private final Locale locale;

  DefaultsRules(Guard guard) {
    this.guard = guard;
    Policy policy = guard.policy();
    zone = policy.zone() == null ? TimeZone.getDefault() : timeZoneOf(policy.zone());
    locale = policy.locale() == null ? Locale.getDefault() : policy.locale();
    if (!zone.equals(TimeZone.getDefault())) {
      anyZoneDiffers = true;
    }
    if (!locale.equals(Locale.getDefault())
        || !locale.equals(Locale.getDefault(Locale.Category.FORMAT))
        || !locale.equals(Locale.getDefault(Locale.Category.DISPLAY))) {
      anyLocaleDiffers = true;
    }
  }

  /** Java 17 takes an id such as {@code UTC+03:00} for GMT. */
  private static TimeZone timeZoneOf(ZoneId id) {
    return TimeZone.getTimeZone(id.getId().matches("UTC?[+-].*") ? id.normalized() : id);
  }

  static Object zone() {
    GuardedLoader job = anyZoneDiffers ? Callers.job() : null;
    return job == null ? Hook.PROCEED : job.guard().defaults.zone;
  }

  static Object locale() {
    GuardedLoader job = anyLocaleDiffers ? Callers.job() : null;
    return job == null ? Hook.PROCEED : job.guard().defaults.locale;
  }

  /** A job may set the zone that it has. If other code sets the JVM's, jobs keep theirs. */
  static Object setZone(TimeZone to) {
    GuardedLoader job = Callers.job();
    if (job == null) {
      anyZoneDiffers = true;
      return Hook.PROCEED;
    }
    DefaultsRules rules = job.guard().defaults;
    if (to != null && !to.hasSameRules(rules.zone)) {
      throw rules.refuse("default time zone", "deploy with --time-zone " + to.getID());
    }
    return null;
  }

  /** As {@link #setZone}. */
  static Object setLocale(Locale to) {
    GuardedLoader job = Callers.job();
    if (job == null) {
      anyLocaleDiffers = true;
      return Hook.PROCEED;
    }
    DefaultsRules rules = job.guard().defaults;
    if (!to.equals(rules.locale)) {
      throw rules.refuse("default locale", "deploy with --locale " + to.toLanguageTag());
    }
    return null;
  }

  Object setOther(String setting) {
    throw refuse(setting, "remove the call");
  }

  private SecurityException refuse(String setting, String remedy) {
    return guard.refuse(
        "change the JVM's " + setting,
        "Jobs share a JVM. Pass the value to the code that needs it, or %s.".formatted(remedy));
  }
}
