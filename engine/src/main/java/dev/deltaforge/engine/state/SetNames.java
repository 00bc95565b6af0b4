package dev.deltaforge.engine.state;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.costly.ValueKey;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.store.model.State;
import java.util.List;
import java.util.function.Predicate;

/** Names the sets that have a meaning beyond one step. */
public final class SetNames {
  private static final String INPUT = "input/";
  private static final String FINGERPRINTS = "fingerprints/";
  private static final String ORDER = "order/";
  private static final String CAPTURES = "captures/";
  private static final String QUARANTINED = "/quarantined";

  private SetNames() {}

  /**
   * The current records of an input. Each row starts with partition, key and fingerprint; the rest
   * is for {@code engine.input} to read.
   */
  public static String records(String input) {
    return INPUT + input;
  }

  /** The quarantined records of an input. */
  public static String quarantined(String input) {
    return INPUT + input + QUARANTINED;
  }

  /** Returns how many records are quarantined, without those of inputs that the job has dropped. */
  public static long quarantinedIn(State state, Graph job) {
    return job.inputs().stream().mapToLong(it -> state.digest(quarantined(it.name())).rows()).sum();
  }

  /** The records without bodies: partition, key, fingerprint, a hash of what the record maps to. */
  public static String fingerprints(String input) {
    return FINGERPRINTS + input;
  }

  /**
   * The stamps of an input's keys, deleted ones too: partition, key, and {@link
   * dev.deltaforge.engine.batch.Stamp}. A key whose lines never had a stamp has no row.
   */
  public static String order(String input) {
    return ORDER + input;
  }

  public static boolean isOrder(String set) {
    return set.startsWith(ORDER);
  }

  /**
   * The payloads from which format 5 decoded an input's records: partition, key, fingerprint, a
   * hash of the payload, and the time of a fetch. Nothing adds to it or removes from it.
   */
  public static String captures(String input) {
    return CAPTURES + input;
  }

  /** Returns whether the set holds an input's {@link #fingerprints}. */
  public static boolean isFingerprints(String set) {
    return set.startsWith(FINGERPRINTS);
  }

  /**
   * Returns whether the set is a source of truth: kept input, its {@link #order} or saved answers,
   * from which all other sets can be computed again.
   */
  public static boolean isSourceOfTruth(String set) {
    return isInput(set) || isOrder(set) || set.startsWith(CAPTURES) || AnswerSets.includes(set);
  }

  /** Returns whether the set holds an input's records, whether current or quarantined. */
  public static boolean isInput(String set) {
    return set.startsWith(INPUT);
  }

  /** Returns the input that a set of records, stamps or captures belongs to. */
  public static String inputOf(String set) {
    return set.split("/", 3)[1];
  }

  /** Returns the names of the inputs that have records, whether current or quarantined. */
  public static List<String> inputsIn(State state) {
    return state.sets().keySet().stream()
        .filter(SetNames::isInput)
        .map(SetNames::inputOf)
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns how many records all inputs keep, not counting quarantined ones. */
  public static long recordsIn(State state) {
    return rowsIn(state, set -> isInput(set) && !isQuarantined(set));
  }

  /** Returns whether the set holds an input's {@link #quarantined} records. */
  public static boolean isQuarantined(String set) {
    return set.startsWith(INPUT) && set.indexOf('/', INPUT.length()) >= 0;
  }

  private static long rowsIn(State state, Predicate<String> wanted) {
    return state.sets().keySet().stream()
        .filter(wanted)
        .mapToLong(set -> state.digest(set).rows())
        .sum();
  }

  /**
   * Names the sets that hold the answers of costly maps. They cannot be computed again, so they lie
   * beside the kept input and are as durable. Part of the store's format.
   */
  public static final class AnswerSets {
    public static final Codec<ValueKey> KEYS = Codec.of(ValueKey.class);

    private static final String ANSWERS = "answers/";
    private static final String UNUSED = "/unused";

    private AnswerSets() {}

    /** The answers of one version of a map: partition, the value's key, and the answer. */
    public static String of(String map, String version) {
      return ANSWERS + map + "-" + version;
    }

    /** The keys of those answers that were found unused, and have not been used since. */
    public static String unused(String answers) {
      return answers + UNUSED;
    }

    /** Returns whether the set holds answers, or the keys of unused ones. */
    public static boolean includes(String set) {
      return set.startsWith(ANSWERS);
    }

    /** Returns whether the set holds answers. */
    public static boolean holdsAnswers(String set) {
      return includes(set) && !set.endsWith(UNUSED);
    }

    /** Returns the state's sets of answers. */
    public static List<String> in(State state) {
      return state.sets().keySet().stream().filter(AnswerSets::holdsAnswers).sorted().toList();
    }
  }
}
