package dev.deltaforge.engine.watch;

import java.util.Locale;
import java.util.TimeZone;

/**
 * Guards the JVM's time zone and locale while a job's code runs, against what {@link JvmHooks}
 * cannot see: reflection, native code, and classes that a job defines itself. A change is undone,
 * and all work that it may have reached is refused.
 */
public final class JvmDefaults {
  // All are guarded by the class.
  private static Values expected;
  private static int open;
  private static long changes;

  private record Values(TimeZone zone, Locale locale, Locale format, Locale display) {
    static Values now() {
      return new Values(
          TimeZone.getDefault(),
          Locale.getDefault(),
          Locale.getDefault(Locale.Category.FORMAT),
          Locale.getDefault(Locale.Category.DISPLAY));
    }

    void restore() {
      TimeZone.setDefault(zone);
      Locale.setDefault(locale);
      Locale.setDefault(Locale.Category.FORMAT, format);
      Locale.setDefault(Locale.Category.DISPLAY, display);
    }
  }

  private final JobClasses classes;
  private long changesBefore;
  private boolean isClosed;

  private JvmDefaults(JobClasses classes) {
    this.classes = classes;
  }

  /** Begins to guard work in these classes. */
  public static synchronized JvmDefaults guard(JobClasses classes) {
    if (open++ == 0) {
      expected = Values.now();
    }
    undoAnyChange();
    JvmDefaults guard = new JvmDefaults(classes);
    guard.changesBefore = changes;
    return guard;
  }

  /** Ends the guard. After a change, the classes' {@link JobSettings} refuse them. */
  public void close() {
    synchronized (JvmDefaults.class) {
      if (!isClosed) {
        isClosed = true;
        open--;
        undoAnyChange();
        if (changes != changesBefore) {
          classes
              .settings()
              .noteChange("default time zone or locale, unless another job in this process did");
        }
      }
    }
  }

  private static void undoAnyChange() {
    if (!Values.now().equals(expected)) {
      expected.restore();
      changes++;
    }
  }
}
