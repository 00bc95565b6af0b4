package dev.deltaforge.server.routes;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static dev.deltaforge.server.http.AccessRole.READ;
import static dev.deltaforge.server.http.AccessRole.WRITE;
import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.POST;
import static io.javalin.http.HandlerType.PUT;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Acceptor;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.ingest.SentFile;
import dev.deltaforge.formats.ingest.Uploads;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.Headers;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.protocol.Submission.Noise;
import dev.deltaforge.server.http.RequestParameters;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.store.Backlog;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.read.TableSchemas;
import io.javalin.http.BadRequestResponse;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.UnsupportedMediaTypeResponse;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Takes batches: in one request, or as staged files that one last request accepts together. */
public final class BatchRoutes {
  /** The header by which a client offers to send its upload to another server. */
  private static final String FAILOVER = "DeltaForge-Failover";

  private static final String STORE = "DeltaForge-Store";

  private static final int LONGEST_NAME = 1024;
  private static final int MOST_FILES = 64;
  private static final int MOST_MIB = 16;

  /** A receipt has 3 KB or more, and their request 1 GiB at most. */
  private static final int MOST_RECEIPTS = 300_000;

  private final Backlog backlog;
  private final Ingest ingest;
  private final Acceptor acceptor;
  private final Uploads reader;
  private final Receipts receipts;
  private final String storeName;
  private final UploadWait queue;

  /**
   * {@code queue} counts the uploads that wait to be read, and compares this process with others.
   */
  public BatchRoutes(
      Store store, Ingest ingest, Acceptor acceptor, Uploads reader, UploadWait queue) {
    backlog = store.backlog();
    this.ingest = ingest;
    this.acceptor = acceptor;
    this.queue = queue;
    this.reader = reader;
    receipts = new Receipts(store.secret());
    storeName = nameOf(store);
  }

  /** Returns what a client may name in a header, so that a process of another store declines. */
  public static String nameOf(Store store) {
    return store.identity().text();
  }

  /** Returns how many files are worth staging for one batch. */
  public long mostFiles() {
    return Math.min(backlog.mostFiles(), MOST_RECEIPTS);
  }

  public List<Route> routes(RequestLimiters limiters) {
    String batch = "/v1/inputs/{input}/batches/{id}";
    return List.of(
        new Route(PUT, batch, WRITE, limiters.uploads(), this::submitOne),
        new Route(PUT, batch + "/files", WRITE, limiters.uploads(), this::submitSeveral),
        new Route(POST, "/v1/inputs/{input}/files", WRITE, limiters.uploads(), this::stage),
        new Route(POST, batch, WRITE, limiters.uploads(), this::accept),
        new Route(POST, "/v1/batches/{id}", WRITE, limiters.uploads(), this::acceptJoint));
  }

  /** Returns the route that lists a job's inputs. */
  public static Route inputs(Supplier<JobCode> job, RequestLimiters limiters) {
    return new Route(
        GET,
        "/v1/inputs",
        READ,
        limiters.reads(),
        request -> {
          boolean withFields = new RequestParameters(request).flag("fields");
          var inputs = job.get().graph().inputs().stream().map(it -> describe(it, withFields));
          Responses.json(request, Map.of("inputs", inputs.toList()));
        });
  }

  private static Map<String, Object> describe(Input<?> input, boolean withFields) {
    if (!withFields) {
      return Map.of("name", input.name());
    }
    var shape = (Shape.Struct) Codec.of(input.type()).shape();
    return Map.of("name", input.name(), "fields", TableSchemas.fieldsOf(shape));
  }

  private void submitOne(Context request) throws IOException {
    submit(request, List.of(SentFile.alone(name(request), compression(request))));
  }

  private void submitSeveral(Context request) throws IOException {
    submit(request, listedFiles(request));
  }

  private void submit(Context request, List<SentFile> files) throws IOException {
    checkStore(request);
    Responses.json(
        request,
        reader.submit(submission(request), files, request.bodyInputStream(), uploadWait(request)));
  }

  /** They are held whole until they are parsed, so they must be few and small. */
  private static List<SentFile> listedFiles(Context request) {
    var given = new RequestParameters(request);
    List<String> names = given.all("name");
    List<String> sizes = given.all("bytes");
    boolean isSound =
        compression(request) == StreamCompression.UNSTATED
            && !names.isEmpty()
            && names.size() <= MOST_FILES
            && names.size() == sizes.size()
            && names.stream().allMatch(name -> !name.isEmpty() && name.length() <= LONGEST_NAME)
            && sizes.stream().allMatch(size -> size.matches("[0-9]{1,9}"))
            && sizes.stream().mapToLong(Long::parseLong).sum()
                == request.req().getContentLengthLong()
            && request.req().getContentLengthLong() <= MOST_MIB << 20;
    if (!isSound) {
      throw new BadRequestResponse(
          """
          Give 'name' and 'bytes' for each of 1 to %d files, no Content-Encoding, and a Content-Length \
          that is their sum, of %d MiB at most. Nothing was accepted. Stage more or larger files."""
              .formatted(MOST_FILES, MOST_MIB));
    }
    return IntStream.range(0, names.size())
        .mapToObj(
            i ->
                new SentFile(
                    names.get(i), StreamCompression.UNSTATED, Long.parseLong(sizes.get(i))))
        .toList();
  }

  private void stage(Context request) throws IOException {
    checkStore(request);
    String id = batchId(request).orElseGet(() -> Submission.fresh().id());
    Submission batch =
        new Submission(id, Submission.inputOf(request.pathParam("input")), Kind.CHANGES)
            .with(noise(request));
    StagedBatch staged =
        reader.stage(
            batch,
            name(request),
            compression(request),
            request.bodyInputStream(),
            uploadWait(request),
            Boolean.parseBoolean(request.header(Headers.RESENDABLE)));
    Responses.json(request, Map.of("receipt", receipts.issue(WIRE.write(staged))));
  }

  private void accept(Context request) throws IOException {
    Submission submission = submission(request);
    List<StagedBatch> files = stagedFiles(request, submission.id());
    Responses.json(request, acceptor.accept(JointBatch.of(submission, List.of()), List.of(files)));
  }

  private void acceptJoint(Context request) throws IOException {
    JointBatch batch = jointBatch(request, Map.of());
    List<StagedBatch> files = stagedFiles(request, batch.id());
    JointBatch whole = Ingest.withInputsOf(files, batch);
    Responses.json(request, acceptor.accept(whole, Ingest.byShare(files, whole)));
  }

  private List<StagedBatch> stagedFiles(Context request, String id) throws IOException {
    AtomicInteger count = new AtomicInteger();
    Function<byte[], StagedBatch> decode =
        json -> {
          backlog.checkFilesOf(id, count.incrementAndGet());
          return WIRE.read(json, StagedBatch.class);
        };
    try {
      return ingest.readWhole(request.bodyInputStream(), body -> receipts.redeemAll(body, decode));
    } catch (DeltaForgeException e) {
      throw ingest.withWordOf(id, e);
    }
  }

  private void checkStore(Context request) {
    if (!storeName.equals(Objects.requireNonNullElse(request.header(STORE), storeName))) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "This process has another store than the request names. Nothing was accepted.");
    }
  }

  /** Only a client that has offered to go to another server is ever sent there. */
  private UploadWait uploadWait(Context request) {
    boolean mayLeave = "true".equalsIgnoreCase(request.header(FAILOVER));
    return new UploadWait() {
      @Override
      public void count(int change) {
        queue.count(change);
      }

      @Override
      public boolean isBetterElsewhere() {
        boolean leaves = mayLeave && queue.isBetterElsewhere();
        if (leaves) {
          // The point is to spare this server the body.
          request.header(Header.CONNECTION, "close");
        }
        return leaves;
      }
    };
  }

  static Submission submission(Context request) {
    var given = new RequestParameters(request);
    if ((given.flag("confirm") || given.flag("reset_order")) && !given.flag("snapshot")) {
      throw new BadRequestResponse(
          "'confirm' and 'reset_order' go with 'snapshot=true'. Nothing was accepted.");
    }
    Kind unconfirmed = given.flag("reset_order") ? Kind.RESET : Kind.SNAPSHOT;
    Kind snapshot = given.flag("confirm") ? unconfirmed.confirmed() : unconfirmed;
    Kind changes = given.flag("skip_revisits") ? Kind.CHANGES_SKIPPING_REVISITS : Kind.CHANGES;
    return new Submission(
        given.pathId(),
        Submission.inputOf(request.pathParam("input")),
        given.flag("snapshot") ? snapshot : changes,
        given.flag("ignore_table_log"),
        noise(request));
  }

  /** Returns the batch over the inputs that the query names, and over those that have locations. */
  static JointBatch jointBatch(Context request, Map<String, List<String>> locations) {
    var given = new RequestParameters(request);
    Map<String, List<String>> plain = new HashMap<>(locations);
    List<JointBatch.Share> shares = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      for (String input : given.all(kind.parameter())) {
        shares.add(new JointBatch.Share(input, kind, locations.getOrDefault(input, List.of())));
        plain.remove(input);
      }
    }
    plain.forEach((input, own) -> shares.add(new JointBatch.Share(input, Kind.CHANGES, own)));
    return new JointBatch(given.pathId(), shares, given.flag("ignore_table_log"), noise(request));
  }

  private static Noise noise(Context request) {
    boolean isWhole = isSet(Headers.WHOLE_LINES, request);
    return isSet(Headers.EXACT, request) ? Noise.EXACT : isWhole ? Noise.KEPT : Noise.IGNORED;
  }

  private static boolean isSet(String header, Context request) {
    String value = Objects.requireNonNullElse(request.header(header), "false");
    if (!value.matches("(?i)true|false")) {
      throw new BadRequestResponse(
          "The header %s must be true or false. Nothing was accepted.".formatted(header));
    }
    return Boolean.parseBoolean(value);
  }

  private static Optional<String> batchId(Context request) {
    try {
      return Optional.ofNullable(request.header("DeltaForge-Batch"))
          .map(id -> URLDecoder.decode(id, StandardCharsets.UTF_8));
    } catch (IllegalArgumentException e) {
      throw new BadRequestResponse("The header DeltaForge-Batch must be percent-encoded.");
    }
  }

  /** The name tells the format, and appears in messages. No file is ever opened by it. */
  private static String name(Context request) {
    String type = String.valueOf(request.contentType()).split(";", 2)[0].strip();
    String unnamed =
        switch (type.toLowerCase(Locale.ROOT)) {
          case "text/csv" -> "body.csv";
          case "text/tab-separated-values" -> "body.tsv";
          default -> "the request's body";
        };
    String name = new RequestParameters(request).text("name").orElse(unnamed);
    if (name.length() > LONGEST_NAME) {
      throw new BadRequestResponse("'name' may have 1,024 characters at most.");
    }
    return name;
  }

  private static StreamCompression compression(Context request) {
    if (request.header(Header.CONTENT_RANGE) != null) {
      throw new BadRequestResponse(
          "A body must be a whole file, so it cannot have a Content-Range. Nothing was accepted. To send a batch in pieces, stage them as files.");
    } else if (request.header(Header.CONTENT_LENGTH) == null
        && request.header(Header.TRANSFER_ENCODING) == null) {
      // HTTP takes that for no body, whatever follows.
      throw new BadRequestResponse(
          "An upload needs a Content-Length, even if that is 0, or must be chunked. Nothing was accepted.");
    }
    String encoding = Optional.ofNullable(request.header(Header.CONTENT_ENCODING)).orElse("");
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "", "identity" -> StreamCompression.UNSTATED;
      case "gzip", "x-gzip" -> StreamCompression.GZIP;
      case "zstd" -> StreamCompression.ZSTD;
      default ->
          throw new UnsupportedMediaTypeResponse(
              "Cannot decompress '%s'. Send gzip, zstd or plain bytes.".formatted(encoding));
    };
  }
}
