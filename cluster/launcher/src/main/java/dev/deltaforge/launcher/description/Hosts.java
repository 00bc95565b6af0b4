package dev.deltaforge.launcher.description;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads lists of hosts such as {@code a, rack[1-2]-[08-11], b*3}. A star repeats a host. */
final class Hosts {
  private static final Pattern RANGE = Pattern.compile("\\[(\\d{1,5})-(\\d{1,5})]");
  private static final Pattern REPEAT = Pattern.compile("(.+)\\*(\\d{1,3})");
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]*");

  private Hosts() {}

  static List<String> expand(String list) {
    List<String> hosts = new ArrayList<>();
    for (String item : list.split(",", -1)) {
      expand(item.strip(), hosts);
    }
    return hosts;
  }

  private static void expand(String item, List<String> hosts) {
    Matcher repeat = REPEAT.matcher(item);
    Matcher range = RANGE.matcher(item);
    if (repeat.matches()) {
      for (int i = 0; i < Integer.parseInt(repeat.group(2)); i++) {
        expand(repeat.group(1), hosts);
      }
    } else if (range.find() && number(range, 1) <= number(range, 2)) {
      String digits = "%0" + range.group(1).length() + "d";
      for (int i = number(range, 1); i <= number(range, 2); i++) {
        String before = item.substring(0, range.start());
        expand(before + digits.formatted(i) + item.substring(range.end()), hosts);
      }
    } else if (NAME.matcher(item).matches()) {
      hosts.add(item);
    } else {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "'%s' is not a host. Write a name, an IPv4 address, or a range such as worker[1-40]."
              .formatted(item));
    }
  }

  private static int number(Matcher range, int group) {
    return Integer.parseInt(range.group(group));
  }
}
