package dev.deltaforge.s3;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.zset.io.OpenFile;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.SoftReference;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * Reads ranges of an object. A request takes about as long as a megabyte does to arrive, so each
 * fetches some more than was asked for, and more again while the reads follow one another.
 */
final class S3Reader implements OpenFile {
  private static final int LEAST_BYTES = 64 << 10;
  private static final int MOST_AHEAD = 2 << 20;

  private final Bucket bucket;
  private final String path;

  /** A process may have thousands of files open, which must not fill its heap. */
  private volatile SoftReference<Window> last = new SoftReference<>(null);

  /** A file to submit could be replaced between two reads. */
  private final AtomicReference<String> firstTag = new AtomicReference<>();

  private final AtomicBoolean wasDistrusted = new AtomicBoolean();

  private record Window(long start, byte[] bytes, long objectSize) {
    long end() {
      return start + bytes.length;
    }

    /** Returns whether another request for this range would bring nothing more. */
    boolean answers(long position, int length) {
      return start <= position && Math.min(position + length, objectSize) <= end();
    }
  }

  S3Reader(Bucket bucket, String path) {
    this.bucket = bucket;
    this.path = path;
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    if (length == 0) {
      return;
    }
    Window window = last.get();
    if (window == null || !window.answers(position, length)) {
      boolean follows = window != null && window.start <= position && position <= window.end();
      int ahead = follows ? (int) Math.min(MOST_AHEAD, 4L * window.bytes.length) : LEAST_BYTES;
      window = fetch(position, Math.max(length, ahead));
      last = new SoftReference<>(window);
    }
    if (position + length > window.end()) {
      throw endsEarly();
    }
    System.arraycopy(window.bytes, (int) (position - window.start), into, offset, length);
  }

  /** The bytes may have been damaged on their way, so they are worth fetching once more. */
  @Override
  public boolean distrust() {
    last.clear();
    return !wasDistrusted.getAndSet(true);
  }

  @Override
  public void close() {
    last.clear();
  }

  private Window fetch(long start, int length) {
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(bucket.name())
            .key(bucket.key(path))
            .range("bytes=" + start + "-" + (start + length - 1))
            .build();
    ResponseBytes<GetObjectResponse> answer;
    try {
      answer = bucket.client().getObject(request, S3Reader::receive);
    } catch (SdkException e) {
      if (Bucket.codeOf(e).equals("NoSuchKey")) {
        throw new DamagedFileException(path, "it is missing");
      }
      throw Bucket.statusOf(e) == 416 ? endsEarly() : bucket.failure("read", path, e);
    }
    String tag = answer.response().eTag();
    if (!firstTag.compareAndSet(null, tag) && !firstTag.get().equals(tag)) {
      throw bucket.failure("read", path, "it was replaced meanwhile.");
    }
    String range = answer.response().contentRange();
    byte[] bytes = answer.asByteArrayUnsafe();
    return range == null
        ? new Window(0, bytes, bytes.length)
        : new Window(start, bytes, Long.parseLong(range.substring(range.indexOf('/') + 1)));
  }

  private static ResponseBytes<GetObjectResponse> receive(
      GetObjectResponse response, InputStream body) {
    byte[] bytes = new byte[Math.toIntExact(response.contentLength())];
    try {
      new DataInputStream(body).readFully(bytes);
    } catch (IOException e) {
      throw RetryableException.create("the reply was cut off", e);
    }
    return ResponseBytes.fromByteArrayUnsafe(response, bytes);
  }

  private DamagedFileException endsEarly() {
    return new DamagedFileException(path, "it ends too soon");
  }
}
