package dev.deltaforge.worker.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.engine.job.Release;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.StreamCorruptedException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.zip.CRC32C;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Frames with checksums, on a connection whose ends have both proved that they know a secret and
 * are of releases that fit. One thread may read while another writes.
 *
 * <pre>
 * greeting = a random challenge (32), then the HMAC-SHA256 (32) of the sender's role, the other
 *            end's challenge and its own, then a frame with the sender's release
 * frame    = size (4), CRC32C of the rest (4), tag (8), the bytes
 * </pre>
 */
final class Wire {
  private static final String MAC = "HmacSHA256";
  private static final int PROOF_BYTES = 32;
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int GREETING_MILLIS = 20_000;

  /** Up to this size a frame's stated size is trusted before its checksum is known. */
  private static final int USUAL_FRAME_BYTES = 4 << 20;

  private static final SecureRandom RANDOM = new SecureRandom();

  enum Role {
    CALLER,
    LISTENER
  }

  @SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
  record Frame(long tag, byte[] bytes) {}

  private final DataInputStream in;
  private final DataOutputStream out;

  /** Returns once the other end has proved itself. Nothing that it sends is parsed before. */
  Wire(Socket socket, byte[] secret, Role role, String release) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    socket.setSoTimeout(GREETING_MILLIS);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));

    byte[] own = new byte[PROOF_BYTES];
    RANDOM.nextBytes(own);
    out.write(own);
    out.flush();
    byte[] theirs = new byte[PROOF_BYTES];
    in.readFully(theirs);
    out.write(proof(secret, role, theirs, own));
    write(new Frame(0, release.getBytes(UTF_8)));
    out.flush();

    Role other = role == Role.CALLER ? Role.LISTENER : Role.CALLER;
    if (!MessageDigest.isEqual(proof(secret, other, own, theirs), in.readNBytes(PROOF_BYTES))) {
      throw new IOException("the other end has another store, or other tokens");
    }
    String theirRelease = new String(read(() -> {}).bytes(), UTF_8);
    if (!Release.fits(theirRelease) || !Release.fits(release)) {
      throw new IOException(
          "the other end runs DeltaForge %s, and this one %s".formatted(theirRelease, release));
    }
    socket.setSoTimeout(0);
  }

  void write(Frame frame) throws IOException {
    out.writeInt(frame.bytes.length);
    out.writeInt(checksum(frame));
    out.writeLong(frame.tag);
    out.write(frame.bytes);
  }

  void flush() throws IOException {
    out.flush();
  }

  /** Runs {@code onPart} whenever a buffer's worth of the frame has come, and more is to come. */
  Frame read(Runnable onPart) throws IOException {
    int size = in.readInt() & Integer.MAX_VALUE;
    int checksum = in.readInt();
    long tag = in.readLong();
    byte[] bytes = new byte[Math.min(size, USUAL_FRAME_BYTES)];
    for (int at = 0, told = 0; at < size; ) {
      if (at - told >= BUFFER_BYTES) {
        told = at;
        onPart.run();
      }
      if (at == bytes.length) {
        bytes = Arrays.copyOf(bytes, (int) Math.min(size, 2L * at));
      }
      int count = in.read(bytes, at, bytes.length - at);
      if (count < 0) {
        throw new EOFException();
      }
      at += count;
    }

    Frame frame = new Frame(tag, bytes);
    if (checksum(frame) != checksum) {
      throw new StreamCorruptedException("a frame fails its checksum");
    }
    return frame;
  }

  private static int checksum(Frame frame) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(frame.tag).array());
    checksum.update(frame.bytes);
    return (int) checksum.getValue();
  }

  private static byte[] proof(byte[] secret, Role speaker, byte[] asked, byte[] asking) {
    try {
      Mac mac = Mac.getInstance(MAC);
      mac.init(new SecretKeySpec(secret, MAC));
      mac.update(("link " + speaker).getBytes(UTF_8));
      mac.update(asked);
      return mac.doFinal(asking);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has " + MAC, e);
    }
  }
}
