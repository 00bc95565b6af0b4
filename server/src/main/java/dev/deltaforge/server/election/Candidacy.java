package dev.deltaforge.server.election;

import dev.deltaforge.server.election.ElectionFolder.Listing;
import dev.deltaforge.server.election.ElectionFolder.Member;
import dev.deltaforge.store.io.DiskProbe;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server's dealings with the {@link ElectionFolder}: as the leader it answers challenges, and
 * as a follower it decides when to claim the next term. Its steps are for one thread, which may
 * hang in the storage.
 *
 * <p>A follower claims at once if the leader has ended or resigned. A leader that is only silent,
 * or lacks the storage, is challenged first. So a broken link between two servers changes nothing,
 * and nor does an outage of the storage, in which nobody can challenge. A leader that no follower
 * hears has little time to answer, and so looks for challenges more often while that may be so.
 */
final class Candidacy {
  private static final Logger LOG = LoggerFactory.getLogger(Candidacy.class);
  private static final Duration LEADERS_LISTING = Duration.ofSeconds(1);
  private static final Duration FOLLOWERS_LISTING = Duration.ofSeconds(10);
  private static final Duration SILENCE_TO_CHALLENGE = Duration.ofSeconds(1);
  private static final Duration SILENCE_TO_LOOK = Duration.ofMillis(700);
  private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(3);
  private static final Duration TIME_TO_ANSWER_IF_UNHEARD = Duration.ofMillis(600);
  private static final Duration BETWEEN_CHALLENGES = Duration.ofSeconds(2);

  /** How long each follower lets the one before it go first. */
  private static final Duration TURN = Duration.ofSeconds(1);

  /** A step that takes longer counts as an outage of the storage. */
  private static final Duration SLOW_STEP = Duration.ofMillis(700);

  /** A leader's client may need this much longer than ours to find a new NameNode. */
  private static final Duration RECOVERY = Duration.ofSeconds(10);

  /** A server that has just lost the lead waits this much longer, so that two cannot take turns. */
  private static final Duration RELUCTANCE = Duration.ofSeconds(10);

  /** A server that runs, and does not hear the leader, challenges it more often than this. */
  private static final Duration CHALLENGED_FOR = Duration.ofSeconds(10);

  private static final int WORK_PER_GRACE = 4;
  private static final Duration LONGEST_GRACE = Duration.ofSeconds(30);

  /** Longer than a reluctant challenger waits for the answer of a leader in a long run. */
  private static final Duration TURN_OF_THE_UNHEARD = LONGEST_GRACE.plusSeconds(20);

  private static final Duration SILENCE_TO_REMOVE = Duration.ofMinutes(1);

  /** A leader that has been busy for so long tests its writes. */
  private static final Duration WORK_TO_PROBE = Duration.ofSeconds(5);

  private final ElectionFolder folder;
  private final Member self;
  private final OtherServers peers;
  private final Terms terms;
  private final BooleanSupplier isBusy;
  private final WriteProbe writes;
  private volatile boolean wantsListing = true;
  private volatile boolean hasFailed;
  private final Stopwatch inStep = new Stopwatch();
  private final Stopwatch inWork = new Stopwatch();
  private final Stopwatch sinceListing = new Stopwatch();
  private final Stopwatch sinceOutage = new Stopwatch();
  private final Stopwatch sinceAnswer = new Stopwatch();
  private final Stopwatch sinceChallenge = new Stopwatch();
  private final Stopwatch sinceOthersChallenge = new Stopwatch();
  private final Stopwatch sinceUnheardChallenge = new Stopwatch();
  private final Stopwatch sinceVacancy = new Stopwatch();

  /** The term that the last two timers are about. */
  private long watchedTerm;

  private boolean hasSeenOthers;

  Candidacy(
      ElectionFolder folder, Member self, OtherServers peers, Terms terms, BooleanSupplier isBusy) {
    this.isBusy = isBusy;
    writes =
        new WriteProbe(
            () -> {
              DiskProbe.awaitAnswerOf(Path.of(System.getProperty("java.io.tmpdir")));
              folder.probe(self);
            });
    this.folder = folder;
    this.self = self;
    this.peers = peers;
    this.terms = terms;
  }

  /** Has the next step list the folder. Any thread may call it. */
  void listSoon() {
    wantsListing = true;
  }

  /** Any thread may call it. */
  boolean lacksStorage() {
    return hasFailed || inStep.exceeds(SLOW_STEP) || writes.isOverdue();
  }

  /** Returns whether another server has won the term, and is silent. Any thread may call it. */
  boolean missesLeader() {
    return peers.winnerOf(terms.current()).isPresent() && audibleLeader().isEmpty();
  }

  /** Returns whether the store has lately shown another's challenge. Any thread may call it. */
  boolean isChallenged() {
    return sinceOthersChallenge.isWithin(CHALLENGED_FOR);
  }

  /** Returns whether a challenge is about to run out, so that the next step should come soon. */
  boolean awaitsAnswer() {
    return sinceChallenge.isWithin(TIME_TO_ANSWER) && !terms.leads() && isUnheardByAll();
  }

  void step() {
    inStep.restart();
    try {
      if (terms.leads()) {
        lead();
      } else {
        follow();
      }
      hasFailed = false;
    } catch (RuntimeException e) {
      if (!hasFailed) {
        LOG.warn("This server cannot take part in the election for now: {}", e.toString());
      }
      hasFailed = true;
      wantsListing = true;
    } finally {
      if (lacksStorage()) {
        sinceOutage.restart();
      }
      inStep.stop();
    }
  }

  private void lead() {
    inWork.runWhile(isBusy.getAsBoolean());
    if (inWork.exceeds(WORK_TO_PROBE) && peers.live().findAny().isPresent()) {
      writes.renew();
    }
    boolean isMissed = peers.live().anyMatch(it -> it.status().missesLeader());
    boolean hearsNone =
        peers.all().anyMatch(it -> !it.isGone() && it.isSilentFor(SILENCE_TO_LOOK))
            && peers.all().allMatch(it -> it.isSilentFor(SILENCE_TO_LOOK));
    if (wantsListing || isMissed || hearsNone || sinceListing.exceeds(LEADERS_LISTING)) {
      Listing listing = list();
      if (terms.leads() && !writes.isOverdue()) {
        listing.challengers().forEach(folder::answer);
        peers
            .all()
            .filter(peer -> peer.isSilentFor(SILENCE_TO_REMOVE))
            .map(Peer::member)
            .forEach(folder::remove);
      }
    }
  }

  private void follow() {
    if (!wantsListing && !sinceListing.exceeds(FOLLOWERS_LISTING) && !needsAttention()) {
      sinceChallenge.stop();
      sinceVacancy.stop();
      return;
    }
    if (missesLeader()) {
      // Their replies say whether they miss it too.
      peers.live().forEach(Peer::tell);
    }
    // Only a listing that began after the deadline shows that the leader missed it.
    Duration unansweredFor = sinceChallenge.elapsed();
    Listing listing = list();
    if (watchedTerm != terms.current() || !needsAttention()) {
      watchedTerm = terms.current();
      sinceChallenge.stop();
      sinceVacancy.stop();
    }
    Duration turn = TURN.multipliedBy(peers.aheadOf(terms.hasJustLost()));
    if (isVacant()) {
      sinceVacancy.startIfStopped();
      if (sinceVacancy.elapsed().compareTo(hasResignedUnheard() ? TURN_OF_THE_UNHEARD : turn)
          >= 0) {
        claim();
      }
    } else if (!sinceChallenge.isRunning()) {
      if (needsAttention()) {
        folder.challenge(self.id());
        sinceChallenge.restart();
      }
    } else if (!listing.challengers().contains(self.id())) {
      sinceChallenge.stop();
      sinceAnswer.restart();
    } else if (unansweredFor.compareTo(timeToAnswer().plus(turn)) > 0 && wouldDoBetter()) {
      LOG.warn("The leader has not answered through the store, so this server takes over.");
      claim();
    }
  }

  /**
   * Returns whether this server and all that it hears have just had a term each, while another
   * challenged. That one learns of a resignation only as its challenge goes unanswered. A follower
   * misses most challenges, so it goes by those of its own term.
   */
  private boolean hasResignedUnheard() {
    List<Long> heard = peers.live().map(it -> it.status().lastLed()).toList();
    long firstTurn = Math.max(1, terms.current() - heard.size());
    return terms.lastLed() >= firstTurn
        && heard.stream().allMatch(lastLed -> lastLed >= firstTurn)
        && sinceUnheardChallenge.isWithin(
            CHALLENGED_FOR.plus(TURN_OF_THE_UNHEARD.multipliedBy(heard.size())));
  }

  /** A leader that is heard may only lack its writes, and so may this server. */
  private boolean wouldDoBetter() {
    if (audibleLeader().isEmpty()) {
      return true;
    }
    writes.renew();
    return writes.wasLatelyAnswered();
  }

  private boolean isVacant() {
    long term = terms.current();
    return term == 0
        || !hasSeenOthers
        || terms.lastLed() == term
        || peers.winnerOf(term).filter(it -> it.hasLeft(term)).isPresent();
  }

  private boolean needsAttention() {
    boolean seemsSound = audibleLeader().filter(it -> !it.status().lacksStorage()).isPresent();
    return isVacant() || !(seemsSound || sinceAnswer.isWithin(BETWEEN_CHALLENGES));
  }

  private Optional<Peer> audibleLeader() {
    return peers.winnerOf(terms.current()).filter(it -> !it.isSilentFor(SILENCE_TO_CHALLENGE));
  }

  /** It takes a second witness, since this server may itself be paused or cut off. */
  private boolean isUnheardByAll() {
    long term = terms.current();
    List<PeerStatus> followers =
        peers.live().map(Peer::status).filter(it -> it.lastLed() != term).toList();
    return missesLeader()
        && !followers.isEmpty()
        && followers.stream().allMatch(it -> it.term() == term && it.missesLeader());
  }

  private Duration timeToAnswer() {
    boolean sharesOutage =
        audibleLeader().isPresent() && (lacksStorage() || sinceOutage.isWithin(RECOVERY));
    return (isUnheardByAll() ? TIME_TO_ANSWER_IF_UNHEARD : TIME_TO_ANSWER)
        .plus(graceForWork())
        .plus(sharesOutage ? RECOVERY : Duration.ZERO)
        .plus(terms.hasJustLost() && !leaderHasPublished() ? RELUCTANCE : Duration.ZERO);
  }

  /** Leaders that each publish a version may take turns, since work then goes on. */
  private boolean leaderHasPublished() {
    long term = terms.current();
    return peers.winnerOf(term).filter(it -> it.status().lastPublishedIn() == term).isPresent();
  }

  /**
   * A new leader repeats the work under way. If every pause of a few seconds cost the lead, a long
   * build might never end.
   */
  private Duration graceForWork() {
    long work = peers.winnerOf(terms.current()).map(it -> it.status().workSeconds()).orElse(0L);
    return Duration.ofSeconds(Math.min(work / WORK_PER_GRACE, LONGEST_GRACE.toSeconds()));
  }

  private void claim() {
    long next = watchedTerm + 1;
    boolean won = folder.claim(next);
    list();
    if (won) {
      terms.begin(next);
    } else {
      hasSeenOthers = true;
    }
  }

  private Listing list() {
    wantsListing = false;
    Listing listing = folder.list();
    if (!listing.members().contains(self)) {
      folder.add(self);
      // Of two servers that start at once, at least one must see the other.
      listing = folder.list();
    }
    sinceListing.restart();
    for (String id : listing.challengers()) {
      if (!id.equals(self.id())) {
        sinceOthersChallenge.restart();
        if (peers.withId(id).filter(Peer::isLive).isEmpty()) {
          sinceUnheardChallenge.restart();
        }
      }
    }
    hasSeenOthers |= listing.members().size() > 1 || terms.lastLed() > 0;
    terms.learn(listing.term());
    peers.update(listing.members(), terms.current());
    return listing;
  }
}
