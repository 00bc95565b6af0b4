package dev.deltaforge.formats.source;

import dev.deltaforge.formats.source.Source.Decompressor;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadAdmission;
import dev.deltaforge.formats.stream.UploadReadAhead;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.SegmentFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What a client is sending.
 *
 * @param compressesBodies whether its bodies would be compressed, if they were copied
 * @param observer sees the decompressed bytes pass
 */
public record UploadSource(
    String name,
    StreamCompression compression,
    UploadReadAhead bytes,
    boolean compressesBodies,
    Observer observer)
    implements Source {
  /** Opens the decompressed bytes, and returns a stream that passes them on. */
  public interface Observer {
    InputStream watch(Decompressor plain) throws IOException;
  }

  @Override
  public InputStream decompress() throws IOException {
    return observer.watch(Source.super::decompress);
  }

  @Override
  public StreamCompression.Use use() {
    return StreamCompression.Use.UPLOAD;
  }

  @Override
  public InputStream open() {
    return bytes;
  }

  /**
   * Decompressing an archive again in the run costs far less than recompressing its bodies. One
   * task must do that, so it is only for archives short enough to have arrived whole.
   */
  @Override
  public Optional<Supplier<Part.Original>> keeper(SegmentFile file) {
    if (!compressesBodies
        || !bytes.isComplete()
        || bytes.gathered() > UploadAdmission.SHORT_UPLOAD_BYTES
        || !startsWithMagicByte()) {
      return Optional.empty();
    }
    bytes.retain();
    return Optional.of(() -> appendTo(file));
  }

  private Part.Original appendTo(SegmentFile file) {
    // Other sources write to this file too, and the archive must stay in one piece.
    synchronized (file) {
      long start = file.append(new byte[0], 0);
      bytes.peek().forEach(piece -> file.append(piece, piece.length));
      return new Part.Original(file.path(), start, file.size() - start);
    }
  }

  /** A run has only the first byte to tell the compression by. */
  private boolean startsWithMagicByte() {
    return compression != StreamCompression.UNSTATED
        && bytes
            .peek()
            .limit(1)
            .anyMatch(first -> StreamCompression.ofFirstByte(first[0]) == compression);
  }

  @Override
  public void gather(long count) {
    bytes.gather(count);
  }

  @Override
  public boolean hasGathered(long count) {
    return bytes.isComplete() || bytes.gathered() >= count;
  }
}
