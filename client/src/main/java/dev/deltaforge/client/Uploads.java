package dev.deltaforge.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.FileState;
import dev.deltaforge.protocol.Headers;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.protocol.Submission.Noise;
import dev.deltaforge.protocol.Submitted;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Sends files as one batch: small ones in one request. Otherwise each is staged by itself, and one
 * last request accepts them all.
 */
record Uploads(Failover servers) {
  private static final int AT_ONCE = 16;
  private static final int MOST_STAGINGS = 3;

  /** A staged file costs a server about 7 ms. These are the limits of one request. */
  private static final int MOST_FILES_TOGETHER = 64;

  private static final long MOST_BYTES_TOGETHER = 16 << 20;
  private static final int LONGEST_TARGET = 4000;

  /** More is parsed sooner by several ingest processes than by one. */
  private static final long MOST_BYTES_FOR_ONE_PROCESS = 512 << 10;

  private static final int FILES_THAT_ALWAYS_FIT = 1000;

  /** Most of it is for the file's receipt. */
  private static final int HEAP_FOR_A_FILE = 6000;

  /** How servers of all releases refuse receipts that have become obsolete. */
  private static final String STAGE_AGAIN = "Send its files again";

  static Request request(String method, NewBatch batch) {
    return request(method, batch, "");
  }

  static Request request(String method, NewBatch batch, String below) {
    return with(
            batch.noise(),
            new Request(method, "/v1/inputs/%s/batches/%s" + below, batch.input(), batch.id()))
        .with("snapshot", batch.kind().isSnapshot() ? true : null)
        .with("confirm", batch.kind().isConfirmed() ? true : null)
        .with("reset_order", batch.kind().resetsOrder() ? true : null)
        .with("skip_revisits", batch.kind() == Kind.CHANGES_SKIPPING_REVISITS ? true : null);
  }

  static Request request(JointBatch batch, String below) {
    Request request = new Request("POST", "/v1/batches/%s" + below, batch.id());
    for (JointBatch.Share share : batch.shares()) {
      request = request.with(share.kind().parameter(), share.input());
    }
    return with(batch.noise(), request);
  }

  private static Request with(Noise noise, Request request) {
    return request
        .withHeader(Headers.EXACT, noise == Noise.EXACT ? true : null)
        .withHeader(Headers.WHOLE_LINES, noise == Noise.KEPT ? true : null);
  }

  Submitted submit(JointBatch batch, Map<String, List<Path>> files) {
    if (batch.shares().size() != 1) {
      return stageAndAccept(batch.id(), batch.noise(), asTheyAreNow(files), request(batch, ""));
    }
    JointBatch.Share only = batch.shares().get(0);
    return submit(
        new NewBatch(only.input(), batch.id(), only.kind(), batch.noise()),
        files.get(only.input()));
  }

  Submitted submit(NewBatch batch, List<Path> paths) {
    List<Whole> files = asTheyAreNow(Map.of(batch.input(), paths));
    if (files.size() == 1) {
      return servers.ask(withFile(request("PUT", batch), files.get(0)), Submitted.class);
    }
    return submitTogether(batch, files)
        .orElseGet(() -> stageAndAccept(batch.id(), batch.noise(), files, request("POST", batch)));
  }

  /** A file that had no writer, and whose body fails if the file has changed since. */
  private record Whole(String input, String name, BodyPublisher body) {}

  /** One look serves all tries, however late a file's turn comes. */
  private List<Whole> asTheyAreNow(Map<String, List<Path>> byInput) {
    requireRoomFor(byInput.values().stream().mapToLong(List::size).sum());
    List<Whole> files = new ArrayList<>();
    byInput.forEach(
        (input, paths) -> paths.forEach(it -> files.add(new Whole(input, nameOf(it), bodyOf(it)))));
    VisibleWriters.refuseAmong(byInput.values().stream().flatMap(List::stream).toList());
    return files;
  }

  /** Otherwise a batch of too many files would fail only once they had all been sent. */
  private void requireRoomFor(long files) {
    if (files <= FILES_THAT_ALWAYS_FIT) {
      return;
    }
    long here = Runtime.getRuntime().maxMemory() / HEAP_FOR_A_FILE;
    long there = Objects.requireNonNullElse(IngestProcesses.listedBy(servers).mostFiles(), here);
    Usage.require(
        files <= Math.min(here, there),
        String.format(
            Locale.ROOT,
            """
            Cannot upload %,d files as one batch: %s at most %,d. Nothing was sent. Join small \
            files, or send them as several batches.""",
            files,
            there <= here ? "the server takes" : "this process's heap holds the receipts of",
            Math.min(here, there)));
  }

  /** Returns nothing if the files must be staged instead. */
  private Optional<Submitted> submitTogether(NewBatch batch, List<Whole> files) {
    if (files.isEmpty() || files.size() > MOST_FILES_TOGETHER) {
      return Optional.empty();
    }
    Request request = request("PUT", batch, "/files");
    files.forEach(it -> request.with("name", it.name).with("bytes", it.body.contentLength()));
    BodyPublisher body =
        BodyPublishers.concat(files.stream().map(Whole::body).toArray(BodyPublisher[]::new));
    if (body.contentLength() > MOST_BYTES_TOGETHER
        || request.targetLength() > LONGEST_TARGET
        || (body.contentLength() > MOST_BYTES_FOR_ONE_PROCESS && servers.hasIngestProcesses())) {
      return Optional.empty();
    }
    return servers.askIfTaken(request.uploading(body), Submitted.class);
  }

  private Submitted stageAndAccept(String id, Noise noise, List<Whole> files, Request accept) {
    for (int tries = 1; ; tries++) {
      // A later try has every body written, so that no clean-up can overtake it.
      List<String> receipts = stageAll(id, noise, files, tries == 1);
      try {
        return accept(accept, receipts);
      } catch (ErrorResponseException e) {
        if (tries == MOST_STAGINGS || !e.getMessage().contains(STAGE_AGAIN)) {
          throw e;
        }
      }
    }
  }

  private List<String> stageAll(String id, Noise noise, List<Whole> files, boolean isResendable) {
    List<Supplier<String>> uploads = new ArrayList<>();
    for (Whole file : files) {
      int offset = uploads.size();
      uploads.add(() -> stage(id, noise, file, offset, isResendable));
    }
    return Parallel.call(AT_ONCE, uploads);
  }

  /** The batch's id may be null. */
  String stage(String input, String batch, Path path) {
    Whole file = asTheyAreNow(Map.of(input, List.of(path))).get(0);
    return stage(batch, Noise.IGNORED, file, 0, /* isResendable= */ false);
  }

  private String stage(String batch, Noise noise, Whole file, int offset, boolean isResendable) {
    Request request =
        withFile(
            with(noise, new Request("POST", "/v1/inputs/%s/files", file.input))
                .withHeader("DeltaForge-Batch", batch)
                .withHeader(Headers.RESENDABLE, isResendable),
            file);
    return ResponseCheck.having(request, "receipt", servers.ask(request, JsonNode.class, offset))
        .path("receipt")
        .asText();
  }

  Submitted accept(Request request, List<String> receipts) {
    // The receipts may take much of the heap, so no copy of them all is made.
    Iterable<byte[]> pieces =
        () ->
            IntStream.rangeClosed(0, receipts.size())
                .mapToObj(i -> pieceOf(receipts, i))
                .iterator();
    long bytes = 0;
    for (byte[] piece : pieces) {
      bytes += piece.length;
    }
    BodyPublisher body = BodyPublishers.fromPublisher(BodyPublishers.ofByteArrays(pieces), bytes);
    return servers.ask(request.sending(body), Submitted.class);
  }

  /** Returns the JSON up to the end of a receipt, from that of the one before, or else the rest. */
  private static byte[] pieceOf(List<String> receipts, int index) {
    String start = index == 0 ? "{\"receipts\":[" : index < receipts.size() ? "," : "";
    return (start + (index < receipts.size() ? new TextNode(receipts.get(index)) : "]}"))
        .getBytes(UTF_8);
  }

  private static Request withFile(Request request, Whole file) {
    return request.with("name", file.name).uploading(file.body);
  }

  private static BodyPublisher bodyOf(Path file) {
    // Java would send a pipe's size, which is 0, and so an empty batch.
    Usage.require(
        !Files.exists(file) || Files.isRegularFile(file),
        """
          Cannot upload %s: it is not a regular file, so it could not be sent again if a server \
          failed. Nothing was accepted. Save its bytes to a file, and submit that."""
            .formatted(file));
    Usage.require(Files.isReadable(file), "Cannot read %s. Nothing was accepted.".formatted(file));
    return FileBody.of(FileState.of(file));
  }

  /**
   * A folder such as {@code deleted=true} may stand for a column, so the server must know of it.
   */
  private static String nameOf(Path file) {
    StringBuilder name = new StringBuilder();
    for (String folder : BatchFiles.foldersAbove(file)) {
      name.append(folder.contains("=") ? folder + "/" : "");
    }
    return name.append(file.getFileName()).toString();
  }
}
