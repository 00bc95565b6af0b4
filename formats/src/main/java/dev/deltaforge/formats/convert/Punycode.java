package dev.deltaforge.formats.convert;

import java.text.Normalizer;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Spells a host in ASCII as today's crawlers do (RFC 3492 and 5891). The JDK follows the rules of
 * 2003, which turn {@code ß} into {@code ss}, and so name another host.
 */
final class Punycode {
  private static final String DIGITS = "abcdefghijklmnopqrstuvwxyz0123456789";
  private static final int BASE = 36;
  private static final int MOST = 26;
  private static final int LONGEST_HOST = 255;

  private Punycode() {}

  static String ofHost(String host) {
    if (host.length() > LONGEST_HOST) {
      return host;
    }
    String lower =
        Normalizer.normalize(host, Normalizer.Form.NFKC).replace('Σ', 'σ').toLowerCase(Locale.ROOT);
    return Stream.of(lower.split("[.。]", -1))
        .map(Punycode::ofLabel)
        .collect(Collectors.joining("."));
  }

  private static String ofLabel(String label) {
    int[] points = label.codePoints().toArray();
    StringBuilder out = new StringBuilder(label.replaceAll("[^\\p{ASCII}]", ""));
    int basic = out.length();
    if (basic == points.length) {
      return label;
    }
    out.append(basic > 0 ? "-" : "");
    int done = basic;
    int last = 0x80;
    int bias = 72;
    long delta = 0;
    for (int next : label.codePoints().filter(it -> it >= 0x80).sorted().distinct().toArray()) {
      delta += (long) (next - last) * (done + 1);
      for (int point : points) {
        if (point < next) {
          delta++;
        } else if (point == next) {
          append(delta, bias, out);
          bias = adapt(delta, done + 1, done == basic);
          delta = 0;
          done++;
        }
      }
      delta++;
      last = next + 1;
    }
    return "xn--" + out;
  }

  private static void append(long number, int bias, StringBuilder out) {
    long rest = number;
    for (int k = BASE; ; k += BASE) {
      int threshold = Math.max(1, Math.min(MOST, k - bias));
      if (rest < threshold) {
        out.append(DIGITS.charAt((int) rest));
        return;
      }
      out.append(DIGITS.charAt((int) (threshold + (rest - threshold) % (BASE - threshold))));
      rest = (rest - threshold) / (BASE - threshold);
    }
  }

  private static int adapt(long delta, int points, boolean isFirst) {
    long scaled = delta / (isFirst ? 700 : 2);
    scaled += scaled / points;
    int bias = 0;
    for (; scaled > (BASE - 1) * MOST / 2; bias += BASE) {
      scaled /= BASE - 1;
    }
    return (int) (bias + BASE * scaled / (scaled + 38));
  }
}
