package dev.deltaforge.protocol;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.protocol.Submission.Noise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One batch with files for any number of inputs. No version has some of its lines without the rest.
 *
 * <pre>{@code
 * client.submit(JointBatch.withId("t1").changing("docs", "docs.jsonl").replacing("grants", "grants/"));
 * }</pre>
 *
 * @param id the same id with the same lines for each input is a duplicate; anything else is refused
 * @param shares one for each input. They are kept in the order of the inputs' names
 * @param ignoresTableLog as in {@link Submission}
 */
public record JointBatch(String id, List<Share> shares, boolean ignoresTableLog, Noise noise) {
  /**
   * What a batch has for one input.
   *
   * @param locations the paths or URLs of files and folders
   */
  public record Share(String input, Kind kind, List<String> locations) {}

  public JointBatch {
    Submission.checkId(id);
    noise = Objects.requireNonNullElse(noise, Noise.IGNORED);
    shares = shares.stream().sorted(Comparator.comparing(Share::input)).toList();
    if (shares.stream().map(Share::input).distinct().count() < shares.size()) {
      throw refusal("A batch may name each input only once, with all its files.");
    } else if (shares.size() > 1
        && shares.stream().anyMatch(it -> Submission.inputOf(it.input).isEmpty())) {
      throw refusal("A batch over several inputs must name each of them.");
    }
  }

  /** Returns a batch that has no input yet. */
  public static JointBatch withId(String id) {
    return new JointBatch(id, List.of(), false);
  }

  /** Returns the batch of one input. */
  public static JointBatch of(Submission only, List<String> locations) {
    Share share = new Share(only.input().orElse(Submission.UNNAMED_INPUT), only.kind(), locations);
    return new JointBatch(only.id(), List.of(share), only.ignoresTableLog(), only.noise());
  }

  /** Adds upserts and deletes for an input. */
  public JointBatch changing(String input, String... locations) {
    return with(input, Kind.CHANGES, List.of(locations));
  }

  /** Adds a {@linkplain Kind#SNAPSHOT snapshot} of an input. */
  public JointBatch replacing(String input, String... locations) {
    return with(input, Kind.SNAPSHOT, List.of(locations));
  }

  public JointBatch with(String input, Kind kind, List<String> locations) {
    Share share = new Share(input, kind, List.copyOf(locations));
    return new JointBatch(
        id, Stream.concat(shares.stream(), Stream.of(share)).toList(), ignoresTableLog, noise);
  }

  /** Returns what is asked for each share, and throws if there is none. */
  public List<Submission> submissions() {
    if (shares.isEmpty()) {
      throw refusal("A batch needs at least one input.");
    }
    return shares.stream()
        .map(
            it -> new Submission(id, Submission.inputOf(it.input), it.kind, ignoresTableLog, noise))
        .toList();
  }

  /** Returns the locations of all shares. */
  public List<String> locations() {
    return shares.stream().flatMap(share -> share.locations.stream()).toList();
  }

  /** Groups arguments such as {@code docs=a.jsonl} by their inputs. */
  public static Map<String, List<String>> locationsByInput(List<String> arguments) {
    Map<String, List<String>> byInput = new TreeMap<>();
    for (String argument : arguments) {
      String[] halves = argument.split("=", 2);
      if (halves.length < 2 || halves[0].isEmpty() || halves[1].isEmpty()) {
        throw refusal("Write '%s' as INPUT=PATH.".formatted(argument));
      }
      byInput.computeIfAbsent(halves[0], first -> new ArrayList<>()).add(halves[1]);
    }
    return byInput;
  }

  public JointBatch(String id, List<Share> shares, boolean ignoresTableLog) {
    this(id, shares, ignoresTableLog, Noise.IGNORED);
  }

  public JointBatch with(Noise other) {
    return new JointBatch(id, shares, ignoresTableLog, other);
  }

  private static DeltaForgeException refusal(String why) {
    return new BatchRefusedException(ErrorCode.BAD_USAGE, why + " Nothing was accepted.");
  }
}
