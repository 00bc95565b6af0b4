package dev.deltaforge.store;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.PackName;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Writes the small uploads that wait at the same time into one pack. A file costs HDFS about 40
 * core-ms and a bucket a request, whatever its size. Thread-safe.
 *
 * <p>A lone upload is written at once. While a write is under way, later uploads gather until any
 * write ends, or their pack is full. They also wait for uploads that are being parsed.
 *
 * <p>The first pack of a burst is opened while its members are parsed. Its name has their count, so
 * that is a guess, and a file that does not fit is deleted unwritten.
 */
final class PackWriter {
  /** HDFS takes this much in one piece, and a run prefetches it whole. */
  private static final int MOST_BYTES = 2 * HeldFile.MOST_BYTES;

  /** A write that hangs, or a steady stream of uploads, holds up a pack for no longer. */
  private static final Duration LONGEST_GATHERING = Duration.ofMillis(200);

  /** Uploads that were sent together have all arrived by then. */
  private static final Executor ONCE_ALL_HAVE_ARRIVED =
      CompletableFuture.delayedExecutor(80, TimeUnit.MILLISECONDS, Runnable::run);

  /** In a steady stream most guesses would be wrong, and each costs a file. */
  private static final long QUIET_BEFORE_A_BURST_NANOS = 1_000_000_000;

  private final Storage storage;
  private final Duration longestGathering;
  private final Executor later;
  private Pack gathering;
  private int writes;
  private long quietFromNanos = System.nanoTime();

  /** The file that was opened for the next pack, or null. */
  private SegmentFile guess;

  /** The uploads that have arrived whole and are being parsed, with their sizes as sent. */
  private final Map<String, Long> expected = new HashMap<>();

  PackWriter(Storage storage) {
    this(storage, LONGEST_GATHERING, ONCE_ALL_HAVE_ARRIVED);
  }

  /** {@code later} makes the guesses. */
  PackWriter(Storage storage, Duration longestGathering, Executor later) {
    this.storage = storage;
    this.longestGathering = longestGathering;
    this.later = later;
  }

  /** Has packs wait for an upload, until it is written or {@linkplain #stopExpecting given up}. */
  synchronized void expect(String upload, long bytes) {
    expected.put(upload, bytes);
    if (System.nanoTime() - quietFromNanos >= 0) {
      later.execute(this::openAhead);
    }
    quietFromNanos = System.nanoTime() + QUIET_BEFORE_A_BURST_NANOS;
  }

  synchronized void stopExpecting(String upload) {
    expected.remove(upload);
    if (expected.isEmpty() && gathering == null) {
      takeGuess().ifPresent(SegmentFile::close);
    } else if (expected.isEmpty() && writes == 0) {
      gathering.due.complete(null);
    }
  }

  /** Its name is no upload's, since one that outgrows the memory makes that file itself. */
  private synchronized void openAhead() {
    Pack begun = Objects.requireNonNullElseGet(gathering, Pack::new);
    LongSummaryStatistics sizes =
        expected.values().stream().mapToLong(it -> it).summaryStatistics();
    if (guess == null
        && !expected.isEmpty()
        && sizes.getMax() <= HeldFile.MOST_BYTES
        && begun.bytes + sizes.getSum() <= MOST_BYTES) {
      List<String> uploads = new ArrayList<>(expected.keySet());
      begun.members.forEach(member -> uploads.add(member.upload));
      String name = Folders.uniqueName(nameOfPackFor(uploads).number());
      guess =
          new SegmentFile(
              storage, new PackName(Folders.UPLOADS + "/" + name, uploads.size()).path());
      guess.openAhead();
    }
  }

  private Optional<SegmentFile> takeGuess() {
    Optional<SegmentFile> taken = Optional.ofNullable(guess);
    guess = null;
    return taken;
  }

  /** Returns where an upload's parts lie, once they are durable. There must be at least one. */
  List<Part> write(String upload, HeldFile file, List<Part> parts) {
    Member member = new Member(upload, file, parts);
    Pack pack;
    int place;
    synchronized (this) {
      pack = packWithRoomFor(file.heldBytes());
      place = pack.members.size();
      pack.members.add(member);
      stopExpecting(upload);
    }
    if (place == 0) {
      pack.due.completeOnTimeout(null, longestGathering.toMillis(), TimeUnit.MILLISECONDS).join();
      pack.parts.completeAsync(() -> writeInTurn(pack), Runnable::run);
    }
    try {
      return pack.parts.join().get(place);
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) e.getCause();
    }
  }

  private Pack packWithRoomFor(int bytes) {
    if (gathering != null && gathering.bytes + bytes > MOST_BYTES) {
      gathering.due.complete(null);
      gathering = null;
    }
    if (gathering == null) {
      gathering = new Pack();
    }
    gathering.bytes += bytes;
    return gathering;
  }

  private List<List<Part>> writeInTurn(Pack pack) {
    Optional<SegmentFile> opened;
    synchronized (this) {
      gathering = gathering == pack ? null : gathering;
      writes++;
      opened = takeGuess();
    }
    try {
      return writeAll(pack.members, fileFor(pack.members, opened));
    } finally {
      synchronized (this) {
        writes--;
        if (gathering != null && expected.isEmpty()) {
          gathering.due.complete(null);
        }
      }
    }
  }

  private SegmentFile fileFor(List<Member> members, Optional<SegmentFile> opened) {
    PackName needed = nameOfPackFor(members.stream().map(Member::upload).toList());
    if (opened
        .flatMap(file -> PackName.of(file.path()))
        .filter(it -> it.members() == needed.members() && it.number() >= needed.number())
        .isPresent()) {
      return opened.get();
    }
    opened.ifPresent(SegmentFile::close);
    return new SegmentFile(storage, needed.path());
  }

  private static PackName nameOfPackFor(List<String> uploads) {
    return new PackName(
        Collections.max(uploads, Comparator.comparingLong(Folders::numberIn)), uploads.size());
  }

  private List<List<Part>> writeAll(List<Member> members, SegmentFile pack) {
    Workspace workspace = new Workspace(storage);
    workspace.note(pack.path());
    try (pack) {
      List<List<Part>> parts = members.stream().map(member -> member.copyTo(pack)).toList();
      pack.finish();
      workspace.mayBeNamed(true);
      return parts;
    } finally {
      workspace.tidy();
    }
  }

  private static final class Pack {
    final List<Member> members = new ArrayList<>();
    final CompletableFuture<Void> due = new CompletableFuture<>();
    final CompletableFuture<List<List<Part>>> parts = new CompletableFuture<>();
    int bytes;
  }

  private record Member(String upload, HeldFile file, List<Part> parts) {
    List<Part> copyTo(SegmentFile pack) {
      Map<Part.Original, Part.Original> originals = new HashMap<>();
      List<Part> copies = new ArrayList<>();
      try (SegmentReader reader = new SegmentReader(file)) {
        for (Part part : parts) {
          Part.Original original =
              part.original() == null
                  ? null
                  : originals.computeIfAbsent(part.original(), it -> copy(it, reader, pack));
          copies.add(
              part.movedTo(
                  pack.copy(part.index(), reader), pack.copy(part.bodies(), reader), original));
        }
      }
      return copies;
    }

    private static Part.Original copy(
        Part.Original original, SegmentReader reader, SegmentFile pack) {
      byte[] piece = new byte[(int) Math.min(original.size(), 256 << 10)];
      long start = pack.append(piece, 0);
      for (long done = 0; done < original.size(); done += piece.length) {
        int length = (int) Math.min(piece.length, original.size() - done);
        reader.file(original.file()).read(original.start() + done, piece, 0, length);
        pack.append(piece, length);
      }
      return new Part.Original(pack.path(), start, original.size());
    }
  }
}
