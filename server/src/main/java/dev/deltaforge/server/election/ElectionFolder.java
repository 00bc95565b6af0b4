package dev.deltaforge.server.election;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The election's files in the store. They are empty, so one listing reads everything, and they can
 * be made on a full disk. Nothing but the election depends on them.
 *
 * <ul>
 *   <li>{@code member-ID-URL}: a server, and where it listens.
 *   <li>{@code term-N}: whoever made the one with the highest number leads.
 *   <li>{@code challenge-ID}: that server asks the leader to show that it works, by deleting this.
 *   <li>{@code probe-ID}: briefly, that server's {@link WriteProbe}. Only this has content.
 * </ul>
 */
record ElectionFolder(Storage storage, String folder) {
  private static final Pattern MEMBER =
      Pattern.compile("member-(\\w+)-((?:[\\w-]{4})*(?:[\\w-]{2,3})?)");
  private static final Pattern TERM = Pattern.compile("term-(\\d{1,18})");
  private static final Pattern CHALLENGE = Pattern.compile("challenge-(\\w+)");

  /** More than any one packet holds. */
  private static final int PROBE_BYTES = 16 << 10;

  /** One process of a server. */
  record Member(String id, String url) {
    private String file() {
      return "member-%s-%s"
          .formatted(
              id, Base64.getUrlEncoder().withoutPadding().encodeToString(url.getBytes(UTF_8)));
    }
  }

  /** What the folder held. The term is 0 if it had none. */
  record Listing(long term, List<Member> members, List<String> challengers) {}

  /**
   * A copy that takes its original's place gets another folder. A server that still runs on the
   * original would otherwise keep the lead, though the new servers cannot call it.
   */
  static ElectionFolder of(Store store) {
    return new ElectionFolder(store.storage(), "servers/" + store.identity());
  }

  Listing list() {
    List<String> names = storage.list(folder);
    return new Listing(
        matching(TERM, names).mapToLong(name -> Long.parseLong(name.group(1))).max().orElse(0),
        matching(MEMBER, names).map(ElectionFolder::member).toList(),
        matching(CHALLENGE, names).map(name -> name.group(1)).toList());
  }

  void add(Member member) {
    storage.prepare(folder);
    create(member.file());
  }

  void remove(Member member) {
    storage.delete(List.of(path(member.file()), probeOf(member)));
  }

  /** Writes a file, and deletes it. */
  void probe(Member member) {
    try {
      storage.putIfAbsent(probeOf(member), new byte[PROBE_BYTES]);
    } finally {
      storage.delete(List.of(probeOf(member)));
    }
  }

  private String probeOf(Member member) {
    return path("probe-" + member.id());
  }

  /**
   * Returns whether the caller made this term. It leads only if a later listing has no higher one,
   * since the files of old terms are deleted. The last two stay, so that no listing misses both.
   */
  boolean claim(long term) {
    boolean won = create("term-" + term);
    if (won && term > 2) {
      storage.delete(List.of(path("term-" + (term - 2))));
    }
    return won;
  }

  void challenge(String challenger) {
    create("challenge-" + challenger);
  }

  void answer(String challenger) {
    storage.delete(List.of(path("challenge-" + challenger)));
  }

  private boolean create(String name) {
    return storage.putIfAbsent(path(name), new byte[0]);
  }

  private String path(String name) {
    return folder + "/" + name;
  }

  private static Member member(Matcher name) {
    return new Member(
        name.group(1), new String(Base64.getUrlDecoder().decode(name.group(2)), UTF_8));
  }

  private static Stream<Matcher> matching(Pattern kind, List<String> names) {
    return names.stream().map(kind::matcher).filter(Matcher::matches);
  }
}
