package dev.deltaforge.lifecycle.costly;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.job.FunctionSignature;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.Checksums;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.io.OpenFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * One map's answers from one failed run. The folder is named like the draft of a version far ahead,
 * so that clean-up leaves it alone for now, and deletes it in the end if no run ever imports it.
 */
record UncommittedFolder(String path, String set, List<Segment> segments) {
  private static final long KEPT_FOR_VERSIONS = 10_000;

  /**
   * The file that is written last: the CRC32C of the rest, and then this record. Its name is part
   * of the store's format.
   */
  private static final String CONTENTS = "/salvaged-answers";

  /** Has the text of a {@link Maker}. Earlier releases wrote none, so theirs are not imported. */
  private static final String MAKER = "/maker";

  /**
   * What gave some answers. A job's function is the same as another's if the jobs are, or its
   * hashes.
   */
  record Maker(String job, Optional<FunctionSignature> function) {
    String text() {
      return job + "\n" + hash().orElse("unknown");
    }

    boolean has(String text) {
      return text.startsWith(job + "\n")
          || hash().filter(hash -> text.endsWith("\n" + hash)).isPresent();
    }

    private Optional<String> hash() {
      return function.map(it -> Long.toHexString(it.function()));
    }
  }

  private static final Codec<UncommittedFolder> CODEC = Codec.of(UncommittedFolder.class);

  /** Takes over the files of answers that all belong to one set. Those files hold nothing else. */
  static void make(Storage storage, long next, List<Addition> answers, Maker maker) {
    String path = Folders.STATE + "/" + Folders.uniqueName(next - 1 + KEPT_FOR_VERSIONS);
    storage.prepare(path);
    List<Segment> segments = answers.stream().map(Addition::segment).toList();
    List<String> files = segments.stream().map(Segment::file).distinct().toList();
    storage.handOver(files, path);
    List<Segment> moved =
        segments.stream().map(it -> it.inFile(path + "/" + Folders.nameOf(it.file()))).toList();
    RowWriter out = new RowWriter();
    out.writeFixed(0, Integer.BYTES);
    CODEC.write(out, new UncommittedFolder(path, answers.get(0).set(), moved));
    byte[] contents = out.toArray();
    ByteBuffer.wrap(contents).putInt(checksum(contents));
    storage.putIfAbsent(path + MAKER, maker.text().getBytes(StandardCharsets.UTF_8));
    storage.putIfAbsent(path + CONTENTS, contents);
  }

  boolean isOf(Maker maker, Storage storage) {
    return maker.has(new String(bytesOf(storage, path + MAKER), StandardCharsets.UTF_8));
  }

  /** Returns the complete folders, except those at the known paths. */
  static List<UncommittedFolder> list(Storage storage, long head, List<String> known) {
    return storage.list(Folders.STATE).stream()
        .map(name -> Folders.STATE + "/" + name)
        .filter(path -> Folders.numberIn(path) > head + 1 && !known.contains(path))
        .flatMap(path -> read(storage, path + CONTENTS).stream())
        .toList();
  }

  /** A file that is missing or damaged has none. */
  private static byte[] bytesOf(Storage storage, String path) {
    int size = Math.toIntExact(storage.size(path).orElse(0));
    try {
      return size == 0 ? new byte[0] : OpenFile.readStart(storage, path, size);
    } catch (DamagedFileException e) {
      return new byte[0];
    }
  }

  private static Optional<UncommittedFolder> read(Storage storage, String path) {
    byte[] contents = bytesOf(storage, path);
    if (contents.length <= Integer.BYTES) {
      return Optional.empty();
    }
    return ByteBuffer.wrap(contents).getInt() == checksum(contents)
        ? Optional.of(CODEC.read(new RowReader().reset(contents, Integer.BYTES)))
        : Optional.empty();
  }

  private static int checksum(byte[] contents) {
    return Checksums.of(contents, Integer.BYTES, contents.length - Integer.BYTES);
  }
}
