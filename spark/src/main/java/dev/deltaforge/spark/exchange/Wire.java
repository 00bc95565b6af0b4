package dev.deltaforge.spark.exchange;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.StreamCorruptedException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.zip.CRC32C;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Frames with checksums, on a connection whose ends have both proved that they know the
 * application's secret. One thread may read while another writes.
 *
 * <pre>
 * greeting = a random challenge (32), then the HMAC-SHA256 (32) of the sender's role, the
 *            listening executor's id, the other end's challenge and its own
 * frame    = size (4), CRC32C of the bytes (4), the bytes
 * </pre>
 */
final class Wire {
  private static final String MAC = "HmacSHA256";
  private static final int PROOF_BYTES = 32;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int GREETING_MILLIS = 20_000;

  /** Up to this size a frame's stated size is trusted before its checksum is known. */
  private static final int USUAL_FRAME_BYTES = 4 << 20;

  private static final SecureRandom RANDOM = new SecureRandom();

  enum Role {
    CALLER,
    LISTENER
  }

  private final DataInputStream in;
  private final DataOutputStream out;

  /** Returns once the other end has proved itself. Nothing that it sends is parsed before. */
  Wire(Socket socket, String secret, String listener, Role role) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    socket.setSoTimeout(GREETING_MILLIS);
    byte[] own = new byte[PROOF_BYTES];
    RANDOM.nextBytes(own);
    socket.getOutputStream().write(own);
    byte[] theirs = socket.getInputStream().readNBytes(PROOF_BYTES);
    socket.getOutputStream().write(proof(secret, role + listener, theirs, own));
    Role other = role == Role.CALLER ? Role.LISTENER : Role.CALLER;
    if (!MessageDigest.isEqual(
        proof(secret, other + listener, own, theirs),
        socket.getInputStream().readNBytes(PROOF_BYTES))) {
      throw new IOException("the other end is not the expected process of this application");
    }
    socket.setSoTimeout(0);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));
  }

  void write(byte[] frame) throws IOException {
    out.writeLong((long) frame.length << Integer.SIZE | checksum(frame));
    out.write(frame);
  }

  void flush() throws IOException {
    out.flush();
  }

  byte[] read() throws IOException {
    long header = in.readLong();
    int size = (int) (header >>> Integer.SIZE) & Integer.MAX_VALUE;
    byte[] frame;
    if (size > USUAL_FRAME_BYTES) {
      frame = in.readNBytes(size);
    } else {
      frame = new byte[size];
      in.readFully(frame);
    }
    if ((int) checksum(frame) != (int) header) {
      throw new StreamCorruptedException("a frame fails its checksum");
    }
    return frame;
  }

  private static long checksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }

  private static byte[] proof(String secret, String speaker, byte[] asked, byte[] asking) {
    try {
      Mac mac = Mac.getInstance(MAC);
      mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), MAC));
      mac.update(speaker.getBytes(StandardCharsets.UTF_8));
      mac.update(asked);
      return mac.doFinal(asking);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has " + MAC, e);
    }
  }
}
