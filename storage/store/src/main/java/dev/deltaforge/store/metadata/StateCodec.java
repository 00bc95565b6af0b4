package dev.deltaforge.store.metadata;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.blob.BlobDictionary;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobFile.BlobUsage;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A version's {@link State} as it is saved, in the numbers and strings of a {@link RowWriter}.
 *
 * <pre>
 * state   = count of sets, sets, count of notes, notes, count of sets with blobs, blobs
 * set     = name, count of segments, segments
 * segment = number of its file, the file's path if that number is new, id (4 bytes), root offset,
 *           root size, first and last partition, entries, bytes, digest rows, digest hash (8)
 * note    = name, size, bytes
 * blobs   = name of the set, count of blob files, blob files
 * blob    = its file as for a segment, id (8), first and last partition, end, bytes, live bodies,
 *           live bytes, hash of the pointers (8), hash of the records (8), size of its
 *           dictionary and, unless that is 0, the dictionary's file and checksum (4)
 * section = "manifests", their count, and for each: path, size, CRC32C (4), and the size and
 *           bytes of a bitmap of its removed items, lowest bit first
 * </pre>
 *
 * <p>A state of format 1 ends after its notes. Sections may follow the blobs, and one of an unknown
 * name is refused. A manifest is a state without sections, compressed with zstd.
 */
final class StateCodec {
  private static final String MANIFESTS = "manifests";

  private StateCodec() {}

  /** The inline part of a state, and its manifests with their removed items. */
  record Root(State inline, Map<Manifest.File, BitSet> manifests) {}

  static byte[] encode(State state) {
    return encode(state, List.of());
  }

  static byte[] encode(State state, List<Manifest> manifests) {
    RowWriter out = new RowWriter();
    Map<String, Integer> files = new HashMap<>();
    out.writeLong(state.sets().size());
    state
        .sets()
        .forEach(
            (name, segments) -> {
              out.writeString(name);
              out.writeLong(segments.size());
              segments.forEach(segment -> write(segment, files, out));
            });
    out.writeLong(state.notes().size());
    state
        .notes()
        .forEach(
            (name, note) -> {
              out.writeString(name);
              out.writeLong(note.length);
              out.writeBytes(note, 0, note.length);
            });
    out.writeLong(state.blobs().size());
    state
        .blobs()
        .forEach(
            (name, blobs) -> {
              out.writeString(name);
              out.writeLong(blobs.size());
              blobs.forEach(blob -> write(blob, files, out));
            });
    if (!manifests.isEmpty()) {
      out.writeString(MANIFESTS);
      out.writeLong(manifests.size());
      manifests.forEach(manifest -> write(manifest, out));
    }
    return out.toArray();
  }

  static State decode(byte[] bytes) {
    return decodeRoot(bytes).inline();
  }

  static Root decodeRoot(byte[] bytes) {
    RowReader in = new RowReader().reset(bytes, 0);
    List<String> files = new ArrayList<>();
    Map<String, List<Segment>> sets = new LinkedHashMap<>();
    for (long left = in.readLong(); left > 0; left--) {
      String name = in.readString();
      Segment[] segments = new Segment[(int) in.readLong()];
      for (int i = 0; i < segments.length; i++) {
        segments[i] = read(in, files);
      }
      sets.put(name, List.of(segments));
    }
    Map<String, byte[]> notes = new LinkedHashMap<>();
    for (long left = in.readLong(); left > 0; left--) {
      notes.put(in.readString(), readBytes(in, bytes));
    }
    Map<String, List<BlobFile>> blobs = new LinkedHashMap<>();
    for (long left = in.position() < bytes.length ? in.readLong() : 0; left > 0; left--) {
      String name = in.readString();
      BlobFile[] ofSet = new BlobFile[(int) in.readLong()];
      for (int i = 0; i < ofSet.length; i++) {
        ofSet[i] = readBlobFile(in, files);
      }
      blobs.put(name, List.of(ofSet));
    }
    Map<Manifest.File, BitSet> manifests = new LinkedHashMap<>();
    while (in.position() < bytes.length) {
      String section = in.readString();
      if (!section.equals(MANIFESTS)) {
        throw SavedJson.unknown("section", section);
      }
      for (long left = in.readLong(); left > 0; left--) {
        manifests.put(
            new Manifest.File(
                in.readString(), (int) in.readLong(), (int) in.readFixed(Integer.BYTES)),
            BitSet.valueOf(readBytes(in, bytes)));
      }
    }
    return new Root(
        new State(
            Collections.unmodifiableMap(sets),
            Collections.unmodifiableMap(blobs),
            Collections.unmodifiableMap(notes)),
        manifests);
  }

  private static void write(Manifest manifest, RowWriter out) {
    out.writeString(manifest.file().path());
    out.writeLong(manifest.file().size());
    out.writeFixed(manifest.file().checksum(), Integer.BYTES);
    byte[] removed = manifest.removed().toByteArray();
    out.writeLong(removed.length);
    out.writeBytes(removed, 0, removed.length);
  }

  private static byte[] readBytes(RowReader in, byte[] all) {
    int length = (int) in.readLong();
    int from = in.position();
    in.reset(all, from + length);
    return Arrays.copyOfRange(all, from, from + length);
  }

  private static void writePath(String path, Map<String, Integer> files, RowWriter out) {
    Integer known = files.putIfAbsent(path, files.size());
    out.writeLong(known != null ? known : files.size() - 1);
    if (known == null) {
      out.writeString(path);
    }
  }

  private static String readPath(RowReader in, List<String> files) {
    int number = (int) in.readLong();
    if (number == files.size()) {
      files.add(in.readString());
    }
    return files.get(number);
  }

  private static void write(BlobFile blob, Map<String, Integer> files, RowWriter out) {
    writePath(blob.file(), files, out);
    out.writeFixed(blob.id(), Long.BYTES);
    out.writeLong(blob.firstPartition());
    out.writeLong(blob.lastPartition());
    out.writeLong(blob.end());
    out.writeLong(blob.bytes());
    out.writeLong(blob.live().bodies());
    out.writeLong(blob.live().bytes());
    out.writeFixed(blob.live().pointersHash(), Long.BYTES);
    out.writeFixed(blob.live().recordsHash(), Long.BYTES);
    out.writeLong(blob.dictionary() == null ? 0 : blob.dictionary().size());
    if (blob.dictionary() != null) {
      writePath(blob.dictionary().file(), files, out);
      out.writeFixed(blob.dictionary().checksum(), Integer.BYTES);
    }
  }

  private static BlobFile readBlobFile(RowReader in, List<String> files) {
    String path = readPath(in, files);
    return new BlobFile(
        in.readFixed(Long.BYTES),
        path,
        (int) in.readLong(),
        (int) in.readLong(),
        in.readLong(),
        in.readLong(),
        new BlobUsage(
            in.readLong(), in.readLong(), in.readFixed(Long.BYTES), in.readFixed(Long.BYTES)),
        readDictionary(in, files));
  }

  private static BlobDictionary readDictionary(RowReader in, List<String> files) {
    int size = (int) in.readLong();
    return size == 0
        ? null
        : new BlobDictionary(readPath(in, files), size, (int) in.readFixed(Integer.BYTES));
  }

  private static void write(Segment segment, Map<String, Integer> files, RowWriter out) {
    writePath(segment.file(), files, out);
    out.writeFixed(segment.id(), Integer.BYTES);
    out.writeLong(segment.rootOffset());
    out.writeLong(segment.rootSize());
    out.writeLong(segment.firstPartition());
    out.writeLong(segment.lastPartition());
    out.writeLong(segment.entries());
    out.writeLong(segment.bytes());
    out.writeLong(segment.digest().rows());
    out.writeFixed(segment.digest().hash(), Long.BYTES);
  }

  private static Segment read(RowReader in, List<String> files) {
    return new Segment(
        readPath(in, files),
        (int) in.readFixed(Integer.BYTES),
        in.readLong(),
        (int) in.readLong(),
        (int) in.readLong(),
        (int) in.readLong(),
        in.readLong(),
        in.readLong(),
        new Digest(in.readLong(), in.readFixed(Long.BYTES)));
  }
}
