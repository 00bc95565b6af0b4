package dev.deltaforge.client;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Headers;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import javax.net.ssl.SSLHandshakeException;

/**
 * Repeats a request, server after server, until one gives a response that another try would not
 * change. Later requests start at the server that last answered. Thread-safe.
 */
final class Failover {
  /**
   * How long a server may show no sign of life before the next is asked. A read is cheap to repeat
   * elsewhere, an upload is not, and with one server there is no other to ask.
   */
  private static final Duration READ_SILENCE = Duration.ofMillis(1500);

  private static final Duration WRITE_SILENCE = Duration.ofSeconds(5);
  private static final Duration LONE_SILENCE = Duration.ofSeconds(30);

  /** A server that does not listen may be restarting, but a wrong certificate will stay wrong. */
  private static final int ROUNDS_WITH_ONLY_FAILED_HANDSHAKES = 6;

  /** How often a long request gets the whole retry timeout anew, after it was worked on. */
  private static final int MOST_OUTAGES = 5;

  private static final int MOST_INGEST_PROCESSES = 2;

  private final List<Endpoint> servers;
  private final Optional<IngestProcesses> ingest;
  private final Duration retryTimeout;
  private volatile boolean wasNotTaken;
  private final UploadPace pace = new UploadPace(System::nanoTime);
  private volatile int preferred;
  private volatile boolean isWorthWaitingFor;

  /** Large uploads go to the ingest processes first. */
  Failover(List<Endpoint> servers, Duration retryTimeout, Optional<IngestProcesses> ingest) {
    this.ingest = ingest;
    this.servers = servers;
    this.retryTimeout = retryTimeout;
  }

  /** Returns one that asks each server once. */
  Failover withoutRetries() {
    var once = new Failover(servers, Duration.ZERO, Optional.empty());
    once.preferred = preferred;
    return once;
  }

  boolean anyUsesTls() {
    return servers.stream().anyMatch(server -> server.toString().startsWith("https:"));
  }

  boolean hasIngestProcesses() {
    return ingest.filter(IngestProcesses::areListed).isPresent();
  }

  /**
   * As {@link #ask}, but returns nothing if the request must be made in another way, as then must
   * all later ones.
   */
  <T> Optional<T> askIfTaken(Request request, Class<T> type) {
    try {
      return wasNotTaken ? Optional.empty() : Optional.of(ask(request, type));
    } catch (DeltaForgeException e) {
      Throwable answer = e instanceof ErrorResponseException ? e : e.getCause();
      if (answer instanceof ErrorResponseException error && error.isOfTheRoute()) {
        wasNotTaken = true;
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Returns the response, which is JSON. */
  <T> T ask(Request request, Class<T> type) {
    return ask(request, type, 0);
  }

  /** Returns the response, which every server gives with this field. */
  JsonNode askFor(String field, Request request) {
    return ResponseCheck.having(request, field, ask(request, JsonNode.class));
  }

  <T> T ask(Request request, Class<T> type, int offset) {
    byte[] response = send(request, BodyHandlers.ofByteArray(), offset);
    try {
      return ResponseCheck.checked(request, response, WIRE.mapper().readValue(response, type));
    } catch (IOException e) {
      throw ResponseCheck.foreign(request, e);
    }
  }

  /**
   * Saves the whole response, or none of it. A retry replaces what a failed try wrote. If no
   * response began, a file that was there stays as it is.
   *
   * @return the id of the version that the response is of, or leads to
   */
  String download(Request request, Path file, int offset) {
    return downloadWithHeaders(request, file, offset).firstValue(Headers.VERSION_ID).orElseThrow();
  }

  /** As {@link #download}, but returns all headers of the response. */
  HttpHeaders downloadWithHeaders(Request request, Path file, int offset) {
    var headers = new AtomicReference<HttpHeaders>();
    BodyHandler<Long> saving =
        response -> {
          if (!ResponseCheck.isStream(response)) {
            return BodySubscribers.replacing(null);
          }
          headers.set(response.headers());
          return new ChecksummedBody(
              BodySubscribers.ofFile(file, CREATE, WRITE, TRUNCATE_EXISTING));
        };
    try {
      Long checksum = send(request, saving, offset);
      if (checksum == null) {
        throw ResponseCheck.foreign(request, null);
      }
      checkSaved(file, checksum);
      return headers.get();
    } catch (RuntimeException failure) {
      try {
        if (headers.get() != null && Files.isRegularFile(file, NOFOLLOW_LINKS)) {
          Files.delete(file);
        }
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
      throw failure;
    }
  }

  /** Compares a file with the CRC-32C of what arrived. A pipe or a device cannot be read back. */
  private static void checkSaved(Path file, long arrived) {
    if (!Files.isRegularFile(file)) {
      return;
    }
    try (var saved = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      saved.transferTo(OutputStream.nullOutputStream());
      if (saved.getChecksum().getValue() != arrived) {
        throw new IOException("it differs from what arrived");
      }
    } catch (IOException e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "The download was damaged in %s (%s), and has been discarded. Try again, or use another disk."
              .formatted(file, e.getMessage()),
          e);
    }
  }

  /** Starts {@code offset} servers after the preferred one, to spread parallel work. */
  private <T> T send(Request request, BodyHandler<T> handler, int offset) {
    try {
      List<IngestProcesses.Taker> tried = new ArrayList<>();
      Optional<T> taken =
          request.isLargeUpload() ? offer(request, handler, tried) : Optional.empty();
      return taken.isPresent() ? taken.get() : retry(request, handler, offset, !tried.isEmpty());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, request + " was interrupted.", e);
    }
  }

  /** Returns or throws the verdict of an ingest process, or returns nothing if none gave one. */
  private <T> Optional<T> offer(
      Request request, BodyHandler<T> handler, List<IngestProcesses.Taker> tried)
      throws InterruptedException {
    while (tried.size() < MOST_INGEST_PROCESSES) {
      IngestProcesses.Taker taker = ingest.flatMap(all -> all.choose(tried)).orElse(null);
      if (taker == null) {
        break;
      }
      tried.add(taker);
      UploadPace.Flight flight = pace.begin(taker, request.bodyBytes());
      // An upload is given up as slow only once, since it may be slow anywhere.
      CompletableFuture<?> giveUp =
          tried.size() == 1 ? flight.whenOvertaken() : new CompletableFuture<>();
      try (flight) {
        request.withHeader(IngestProcesses.STORE, taker.store);
        T response = taker.endpoint.send(request, handler, WRITE_SILENCE, giveUp);
        flight.succeeded();
        return Optional.of(response);
      } catch (ErrorResponseException error) {
        if (!error.isOurs() || error.isOfTheToken()) {
          taker.avoid();
        } else if (error.code().blame() == ErrorCode.Blame.CALLER) {
          throw error;
        }
        noteFailure(request, error);
      } catch (IOException e) {
        if (!giveUp.isDone()) {
          request.askForWholeLines();
        }
        taker.avoid();
      } finally {
        request.withoutHeader(IngestProcesses.STORE);
        taker.release();
      }
    }
    return Optional.empty();
  }

  private <T> T retry(Request request, BodyHandler<T> handler, int offset, boolean wasSent)
      throws InterruptedException {
    Duration silence =
        servers.size() == 1 ? LONE_SILENCE : request.isRead() ? READ_SILENCE : WRITE_SILENCE;
    int first = preferred + offset;
    long firstFailureNanos = 0;
    int outages = 0;
    boolean mayHaveArrived = wasSent;

    for (int round = 0; ; round++) {
      var problems = new StringBuilder();
      boolean wasWorkedOn = false;
      int silent = 0;
      long pauseMillis = 50L << Math.min(round, 5);
      for (int i = 0; i < servers.size(); i++) {
        int index = (first + i) % servers.size();
        Endpoint server = servers.get(index);
        if (!request.isRead()) {
          // The offer ends with the first round, so busy servers cannot pass an upload in a circle.
          request.withHeader("DeltaForge-Failover", round == 0 && i < servers.size() - 1);
        }
        long sentNanos = System.nanoTime();
        try {
          T response = server.send(request, handler, silence, new CompletableFuture<>());
          isWorthWaitingFor = true;
          if (i > 0 && offset == 0) {
            preferred = index;
          }
          return response;
        } catch (ErrorResponseException error) {
          isWorthWaitingFor = true;
          if (error.code().blame() != ErrorCode.Blame.CIRCUMSTANCE
              && (error.isOurs() || !mayHaveArrived)) {
            // A gateway may have passed the request on before it gave an answer of its own.
            boolean isVerdict = error.isOurs() && !(mayHaveArrived && error.isOfTheToken());
            throw isVerdict || request.isRead()
                ? error
                : ResponseCheck.unknown(request, error.getMessage(), error);
          }
          noteFailure(request, error);
          mayHaveArrived = true;
          pauseMillis = Math.max(pauseMillis, error.retryAfter().toMillis());
          problems.append("\n  %s: %s".formatted(server, error.getMessage()));
        } catch (ConnectException | SSLHandshakeException e) {
          isWorthWaitingFor |= !isOfACertificate(e);
          problems.append("\n  %s: cannot connect (%s)".formatted(server, e));
        } catch (IOException e) {
          request.askForWholeLines();
          silent += e instanceof HttpTimeoutException ? 1 : 0;
          isWorthWaitingFor = true;
          mayHaveArrived = true;
          problems.append("\n  %s: %s".formatted(server, e.getMessage()));
        }
        // Only a server that showed signs of life can have held the request for so long.
        wasWorkedOn |= System.nanoTime() - sentNanos > 3 * silence.toNanos();
      }
      if (silent == servers.size()) {
        // The client's own link may be slow.
        silence = Collections.min(List.of(silence.multipliedBy(2), LONE_SILENCE));
      }
      if (round == 0 || (wasWorkedOn && outages < MOST_OUTAGES)) {
        firstFailureNanos = System.nanoTime();
        outages++;
      }
      if (System.nanoTime() - firstFailureNanos >= retryTimeout.toNanos()
          || (!isWorthWaitingFor && round == ROUNDS_WITH_ONLY_FAILED_HANDSHAKES)) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            "No server could answer %s.%s%s"
                .formatted(
                    request,
                    request.isRead() ? "" : " It may have taken effect, and is safe to repeat.",
                    problems));
      }
      Thread.sleep(pauseMillis + ThreadLocalRandom.current().nextLong(pauseMillis / 2));
    }
  }

  /** A handshake also fails if a forwarder closes it, because its server is away. */
  private static boolean isOfACertificate(Throwable failure) {
    return failure instanceof CertificateException
        || (failure.getCause() != null && isOfACertificate(failure.getCause()));
  }

  /** A process that was only busy must not be sent more to write. */
  private static void noteFailure(Request request, ErrorResponseException error) {
    if (error.code() != ErrorCode.OVERLOADED) {
      request.askForWholeLines();
    }
  }
}
