package dev.deltaforge.engine.state;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.costly.ValueKey;
import dev.deltaforge.store.model.State;
import java.util.List;

/**
 * Names the sets that hold the answers of costly maps. They cannot be computed again, so they lie
 * beside the kept input and are as durable. Part of the store's format.
 */
public final class AnswerSets {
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
