package dev.deltaforge.store;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.PackName;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * Writes the small uploads that wait at the same time into one pack. A file costs HDFS about 40
 * core-ms and a bucket a request, whatever its size. Thread-safe.
 *
 * <p>A lone upload is written at once. While a write is under way, later uploads gather until any
 * write ends, or their pack is full. They also wait for uploads that are being parsed.
 */
final class PackWriter {
  /** HDFS takes this much in one piece, and a run prefetches it whole. */
  private static final int MOST_BYTES = 2 * HeldFile.MOST_BYTES;

  /** A write that hangs, or a steady stream of uploads, holds up a pack for no longer. */
  private static final Duration LONGEST_GATHERING = Duration.ofMillis(200);

  private final Storage storage;
  private final Duration longestGathering;
  private Pack gathering;
  private int writes;

  /** The uploads that have arrived whole, and are being parsed. */
  private final Set<String> expected = new HashSet<>();

  PackWriter(Storage storage) {
    this(storage, LONGEST_GATHERING);
  }

  PackWriter(Storage storage, Duration longestGathering) {
    this.storage = storage;
    this.longestGathering = longestGathering;
  }

  /** Has packs wait for an upload, until it is written or {@linkplain #stopExpecting given up}. */
  synchronized void expect(String upload) {
    expected.add(upload);
  }

  synchronized void stopExpecting(String upload) {
    expected.remove(upload);
    if (gathering != null && writes == 0 && expected.isEmpty()) {
      gathering.due.complete(null);
    }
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
    synchronized (this) {
      gathering = gathering == pack ? null : gathering;
      writes++;
    }
    try {
      return writeAll(pack.members);
    } finally {
      synchronized (this) {
        writes--;
        if (gathering != null && expected.isEmpty()) {
          gathering.due.complete(null);
        }
      }
    }
  }

  private List<List<Part>> writeAll(List<Member> members) {
    String newest =
        members.stream()
            .map(Member::upload)
            .max(Comparator.comparingLong(Folders::numberIn))
            .orElseThrow();
    String path = new PackName(newest, members.size()).path();
    Workspace workspace = new Workspace(storage);
    workspace.note(path);
    try (SegmentFile pack = new SegmentFile(storage, path)) {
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
      byte[] bytes = new byte[Math.toIntExact(original.size())];
      reader.file(original.file()).read(original.start(), bytes, 0, bytes.length);
      return new Part.Original(pack.path(), pack.append(bytes, bytes.length), bytes.length);
    }
  }
}
