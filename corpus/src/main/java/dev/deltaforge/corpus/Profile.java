package dev.deltaforge.corpus;

import java.util.Locale;
import java.util.function.BiFunction;

/**
 * What the pages of a crawl look like. Sites, addresses and loads are the same in every profile.
 */
public final class Profile {
  /** Tidy pages of about 2 KB, nearly all text and links. */
  public static final Profile SYNTHETIC = new Profile("synthetic", SmallPageWriter::new);

  /** Pages as the open web has them: 100 KB in the median, mostly scripts, styles and markup. */
  public static final Profile WEB = noisy("web", WebPageWriter::new);

  private final String name;
  private final BiFunction<Sites, Text, PageWriter> writers;

  private Profile(String name, BiFunction<Sites, Text, PageWriter> writers) {
    this.name = name;
    this.writers = writers;
  }

  /** Returns the profile {@code synthetic} or {@code web}. */
  public static Profile named(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "synthetic" -> SYNTHETIC;
      case "web" -> WEB;
      default ->
          throw new IllegalArgumentException(
              "'%s' is no profile. Write synthetic or web.".formatted(name));
    };
  }

  static Profile noisy(String name, BiFunction<Sites, Text, PageWriter> writers) {
    return new Profile(name, (sites, out) -> new Noise(writers.apply(sites, out), out));
  }

  PageWriter writer(Sites sites, Text out) {
    return writers.apply(sites, out);
  }

  /** Returns a name that differs between profiles whose pages differ. */
  @Override
  public String toString() {
    return name;
  }
}
