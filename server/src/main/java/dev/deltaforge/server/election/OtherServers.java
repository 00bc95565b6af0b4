package dev.deltaforge.server.election;

import dev.deltaforge.server.election.ElectionFolder.Member;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The other servers that the store lists, and what they last said. Thread-safe. */
final class OtherServers implements AutoCloseable {
  private final Map<String, Peer> byId = new ConcurrentSkipListMap<>();
  private final PeerChannel channel;
  private final String self;
  private final Supplier<PeerStatus> own;
  private final Runnable onNews;
  private boolean closed;

  OtherServers(PeerChannel channel, String self, Supplier<PeerStatus> own, Runnable onNews) {
    this.channel = channel;
    this.self = self;
    this.own = own;
    this.onNews = onNews;
  }

  /**
   * Follows the store's list. The leader of {@code term} is remembered, to know that it has left.
   * So is a server that still answers: its file was lost, and it will write that again.
   */
  synchronized void update(List<Member> members, long term) {
    for (Member member : members) {
      if (!closed && !member.id().equals(self) && !byId.containsKey(member.id())) {
        Peer peer = new Peer(member, onNews);
        byId.put(member.id(), peer);
        peer.start(channel, own);
      }
    }
    for (Peer peer : byId.values()) {
      if (!members.contains(peer.member()) && !peer.isLive() && peer.status().lastLed() != term) {
        byId.remove(peer.member().id()).close();
      }
    }
  }

  Optional<Peer> withId(String id) {
    return Optional.ofNullable(byId.get(id));
  }

  Stream<Peer> all() {
    return byId.values().stream();
  }

  Stream<Peer> live() {
    return all().filter(Peer::isLive);
  }

  /** Returns the server that has said that it won this term. It may have ended since. */
  Optional<Peer> winnerOf(long term) {
    return all().filter(peer -> term > 0 && peer.status().lastLed() == term).findFirst();
  }

  /**
   * Returns how many followers should take over sooner than this server: by id, but one that has
   * just lost the lead comes last.
   */
  long aheadOf(boolean hasJustLost) {
    return live()
        .filter(peer -> peer.status().activity() == null && !peer.status().lacksStorage())
        .filter(
            peer -> {
              int order = Boolean.compare(peer.status().hasJustLost(), hasJustLost);
              return order < 0 || (order == 0 && peer.member().id().compareTo(self) < 0);
            })
        .count();
  }

  @Override
  public synchronized void close() {
    closed = true;
    all().forEach(Peer::close);
  }
}
