package dev.deltaforge.engine.job;

import com.dynatrace.hash4j.hashing.Hashing;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What makes a job the job it is, as one line: its class, Java's feature version, the format of
 * saved state, its jars' hashes in order, the rest of its {@link Bundle}, and the hash of its plan,
 * as in {@code com.example.Count java17 state1 count.jar=5f0c… --top=20 plan:93be…}. It may end
 * with the {@linkplain JobBinding revision} of its deployment.
 */
public final class JobIdentity {
  /**
   * Must be raised whenever the engine plans or computes a job, or lays out its derived sets
   * differently, so that the first run after an upgrade is a full one.
   */
  static final String STATE_FORMAT = "state14";

  private static final String PLAN = " plan:";
  private static final String REVISION = " revision:";
  private static final String PARAMETER = "--";
  private static final int LONGEST_SHOWN_VALUE = 40;
  private static final int FIRST_JAR = 3;
  private static final int HASH_DIGITS = 16;

  private JobIdentity() {}

  /** Returns the identity of a job that is yet to be given its plan. */
  public static String of(String className, Bundle bundle) {
    List<String> words = new ArrayList<>(List.of(className, platform()));
    bundle.jars().forEach(jar -> words.add(BundleFile.at(jar).name() + "=" + hashOfFile(jar)));
    // The plan's hash would miss a value that define() leaves in a static field.
    bundle.parameters().forEach((name, value) -> words.add(PARAMETER + name + "=" + asWord(value)));
    bundle.files().forEach((name, path) -> words.add("file:" + name + "=" + hashOfFile(path)));
    Declarations declared = bundle.declarations();
    declared.variables().forEach((name, value) -> words.add(hidden("variable:", name, value)));
    declared.properties().forEach((name, value) -> words.add(hidden("property:", name, value)));
    declared.secrets().forEach(name -> words.add("secret:" + asWord(name)));
    declared.absent().forEach(name -> words.add("absent:" + asWord(name)));
    declared.nativeLibraries().forEach(name -> words.add("library:" + asWord(name)));
    if (bundle.region().changed()) {
      words.add("default:zone=" + bundle.region().zone());
      words.add("default:locale=" + bundle.region().locale());
    }
    return String.join(" ", words);
  }

  private static String hashOfFile(String path) {
    return BundleFile.at(path).hash().substring(0, HASH_DIGITS);
  }

  private static String hidden(String kind, String name, String value) {
    return kind + asWord(name) + "=" + hashOf(value);
  }

  /** Returns the identity of the same jars and parameters, with this plan and revision. */
  public static String with(String identity, PlanFingerprint plan, String revision) {
    return withoutPlan(identity)
        + PLAN
        + plan.hex()
        + (revision.isEmpty() ? "" : REVISION + revision);
  }

  /** Returns the revision in an identity, which is empty if it has none. */
  public static String revisionOf(String identity) {
    return wordAfter(REVISION, identity);
  }

  /** Returns the class, jars and parameters in an identity, which no upgrade changes. */
  public static String codeOf(String identity) {
    return withoutPlan(identity).replaceFirst(" java\\d+ state\\d+", "");
  }

  /** Returns whether two identities have the same code and revision, whatever loaded them. */
  public static boolean areOfOneDeployment(String one, String other) {
    return codeOf(one).equals(codeOf(other)) && revisionOf(one).equals(revisionOf(other));
  }

  public static String planOf(String identity) {
    return wordAfter(PLAN, identity);
  }

  private static String wordAfter(String label, String identity) {
    int start = identity.indexOf(label);
    return start < 0 ? "" : identity.substring(start + label.length()).split(" ", 2)[0];
  }

  private static String asWord(String value) {
    String word = URLEncoder.encode(value, StandardCharsets.UTF_8);
    return word.length() <= LONGEST_SHOWN_VALUE ? word : hashOf(value);
  }

  private static String hashOf(String value) {
    return "#" + HexFormat.of().toHexDigits(Hashing.xxh3_64().hashCharsToLong(value));
  }

  /**
   * Returns what saved state depends on besides the job: the versions of Java and of its layout.
   */
  public static String platform() {
    return "java" + Runtime.version().feature() + " " + STATE_FORMAT;
  }

  public static String withoutPlan(String identity) {
    int plan = identity.indexOf(PLAN);
    return plan < 0 ? identity : identity.substring(0, plan);
  }

  /** Says how two identities differ, as in "jsoup.jar changed, and java17 became java21". */
  public static String difference(String before, String after) {
    if (withoutPlan(before).equals(withoutPlan(after))) {
      if (planOf(before).equals(planOf(after))) {
        return "the same jars were deployed again";
      }
      return before.contains(PLAN)
          ? "the same jars declared another plan, so define() depends on something outside them"
          : "DeltaForge was upgraded";
    }
    List<String> old = Arrays.asList(withoutPlan(before).split(" "));
    List<String> now = Arrays.asList(withoutPlan(after).split(" "));
    List<String> changes = new ArrayList<>();
    for (int i = 0; i < Math.min(FIRST_JAR, Math.min(old.size(), now.size())); i++) {
      if (!old.get(i).equals(now.get(i))) {
        changes.add(old.get(i) + " became " + now.get(i));
      }
    }
    List<String> gone = jarsOnlyIn(old, now);
    List<String> changed = new ArrayList<>();
    List<String> added = new ArrayList<>();
    for (String jar : jarsOnlyIn(now, old)) {
      (gone.remove(jar) ? changed : added).add(jar);
    }
    clause(changed, "changed", "changed").ifPresent(changes::add);
    clause(added, "was added", "were added").ifPresent(changes::add);
    clause(gone, "was removed", "were removed").ifPresent(changes::add);
    return changes.isEmpty() ? "the order of its jars changed" : String.join(", and ", changes);
  }

  /** Returns "a.jar was added", or "a.jar, b.jar and c.jar were added". */
  private static Optional<String> clause(List<String> names, String singular, String plural) {
    int last = names.size() - 1;
    if (last < 1) {
      return names.stream().findFirst().map(name -> name + " " + singular);
    }
    return Optional.of(
        String.join(", ", names.subList(0, last)) + " and " + names.get(last) + " " + plural);
  }

  /** Returns the names of jars, and of the other parts of a bundle. */
  private static List<String> jarsOnlyIn(List<String> these, List<String> those) {
    return these.stream()
        .skip(FIRST_JAR)
        .filter(jar -> !those.contains(jar))
        .map(jar -> jar.replaceFirst("=.*", "").replaceFirst("^" + PARAMETER, "the parameter "))
        .map(name -> name.replaceFirst("^(\\w+):", "the $1 ").replace("%2F", "/"))
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
