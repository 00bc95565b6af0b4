package dev.deltaforge.server.ingest;

import static dev.deltaforge.protocol.json.Json.WIRE;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.ingest.Acceptor;
import dev.deltaforge.formats.ingest.Acceptor.Handover;
import dev.deltaforge.formats.ingest.Acceptor.Ticket;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.server.peer.LongCalls;
import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.server.peer.Roster;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.Refusal;
import dev.deltaforge.store.metadata.UploadContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Hands uploads to the leader, so that the batch log has one writer. If the leader is silent or
 * fails, the next server commits them. That needs no agreement: the log is safe with any writers.
 */
final class RemoteAcceptor implements Acceptor {
  private static final String BEGIN = "begin-upload";
  private static final String ACCEPT = "accept-upload";
  private static final String ACCEPT_STAGED = "accept-staged";
  private static final String REFUSE = "refuse-upload";
  private static final String END = "end-upload";
  private static final String FAIL = "fail-upload";

  /** Stands for this process among the URLs. */
  private static final String HERE = "";

  /** The list of a larger batch stays where it has been read. */
  private static final int MOST_PARTS = 10_000;

  private record Begin(String id, String generation) {}

  private record Accept(Handover upload, String generation) {}

  private record Fail(String id, UploadContext outlook) {}

  private record Staged(JointBatch batch, List<List<StagedBatch>> files) {}

  private final Peers peers;
  private final LongCalls calls;
  private final Supplier<List<String>> servers;
  private final Optional<Acceptor> own;
  private final Supplier<String> generation;
  private final Roster roster;

  /** Where each upload that is under way has begun. */
  private final Map<String, String> begunAt = new ConcurrentHashMap<>();

  /**
   * Makes one that tries some other servers, and then this process if it is a server.
   *
   * @param servers returns their URLs, the leader's first
   * @param generation returns the one in which an ingest process opened the store; null in a server
   */
  RemoteAcceptor(
      Peers peers,
      LongCalls calls,
      Supplier<List<String>> servers,
      Optional<Acceptor> own,
      Supplier<String> generation,
      Roster roster) {
    this.roster = roster;
    this.generation = generation;
    this.peers = peers;
    this.calls = calls;
    this.servers = servers;
    this.own = own;
  }

  /** Lets other processes call a server's acceptor. {@code check} may refuse a generation. */
  static void serve(Peers peers, Acceptor acceptor, Consumer<String> check) {
    peers.serve(
        BEGIN,
        Begin.class,
        call -> {
          Optional.ofNullable(call.generation).ifPresent(check);
          return acceptor.begin(call.id);
        });
    peers.serve(
        ACCEPT,
        Accept.class,
        call -> {
          Optional.ofNullable(call.generation).ifPresent(check);
          return acceptor.accept(call.upload);
        });
    peers.serve(ACCEPT_STAGED, Staged.class, staged -> acceptor.accept(staged.batch, staged.files));
    peers.serve(REFUSE, Refusal.class, refusal -> acceptor.refuse(refusal).orElse(null));
    serveNotice(peers, END, UploadContext.class, acceptor::end);
    serveNotice(peers, FAIL, Fail.class, call -> acceptor.fail(call.id, call.outlook));
  }

  private static <T> void serveNotice(Peers peers, String route, Class<T> type, Consumer<T> take) {
    peers.serve(
        route,
        type,
        call -> {
          take.accept(call);
          return null;
        });
  }

  @Override
  public Ticket begin(String id) {
    return firstAnswer(
        inOrder(servers.get()),
        url -> {
          Ticket ticket =
              ask(
                  url,
                  BEGIN,
                  new Begin(id, generation.get()),
                  Ticket.class,
                  here -> here.begin(id));
          begunAt.put(ticket.outlook().upload(), url);
          return ticket;
        });
  }

  @Override
  public Submitted accept(Handover upload) {
    List<String> order = orderFor(upload.batch(), List.of(upload.files()));
    String begun = begunAt.get(upload.outlook().upload());
    try {
      return firstAnswer(
          order,
          url -> {
            if (url.equals(begun)) {
              begunAt.remove(upload.outlook().upload());
            }
            return ask(
                url,
                ACCEPT,
                new Accept(upload, generation.get()),
                Submitted.class,
                here -> here.accept(upload));
          });
    } finally {
      end(upload.outlook());
    }
  }

  @Override
  public Submitted accept(JointBatch batch, List<List<StagedBatch>> files) {
    boolean stays =
        own.isPresent()
            && files.stream().flatMap(List::stream).mapToInt(it -> it.lines().parts().size()).sum()
                > MOST_PARTS;
    // Only one is asked, since a second would take the first one's commit for an earlier request's.
    String url = stays ? HERE : orderFor(batch, files).get(0);
    return ask(
        url,
        ACCEPT_STAGED,
        new Staged(batch, files),
        Submitted.class,
        here -> here.accept(batch, files));
  }

  @Override
  public Optional<Receipt> refuse(Refusal refusal) {
    return Optional.ofNullable(
        firstAnswer(
            inOrder(servers.get()),
            url ->
                ask(
                    url,
                    REFUSE,
                    refusal,
                    Receipt.class,
                    here -> here.refuse(refusal).orElse(null))));
  }

  @Override
  public void end(UploadContext outlook) {
    tell(outlook, END, outlook, here -> here.end(outlook));
  }

  @Override
  public void fail(String id, UploadContext outlook) {
    tell(outlook, FAIL, new Fail(id, outlook), here -> here.fail(id, outlook));
  }

  private void tell(UploadContext outlook, String route, Object call, Consumer<Acceptor> here) {
    String url = begunAt.remove(outlook.upload());
    if (HERE.equals(url)) {
      here.accept(own.orElseThrow());
    } else if (url != null && !calls.isSilent(url)) {
      var unused = peers.call(url, route, WIRE.write(call));
    }
  }

  /**
   * All servers share the guards that read many keys: of snapshots, and of revisits if no ingest
   * process does.
   */
  private List<String> orderFor(JointBatch batch, List<List<StagedBatch>> files) {
    List<String> urls = new ArrayList<>(servers.get());
    if (batch.shares().stream().anyMatch(it -> it.kind().isSnapshot())
        || (roster.urls().isEmpty()
            && files.stream()
                .flatMap(List::stream)
                .anyMatch(it -> it.lines().gaps().unchanged().records() > 0))) {
      Collections.shuffle(urls);
      return inOrder(own.isPresent() ? List.of() : urls);
    }
    return inOrder(urls);
  }

  /** A server needs no silent one. An ingest process tries those last. */
  private List<String> inOrder(List<String> urls) {
    Map<Boolean, List<String>> bySilence =
        urls.stream().collect(Collectors.partitioningBy(calls::isSilent));
    List<String> order = new ArrayList<>(bySilence.get(false));
    order.addAll(own.isPresent() ? List.of(HERE) : bySilence.get(true));
    return order;
  }

  /** After one server has failed, that server may yet commit, so no later failure is a verdict. */
  static <R> R firstAnswer(List<String> order, Function<String, R> ask) {
    DeltaForgeException last = null;
    for (String url : order) {
      try {
        return ask.apply(url);
      } catch (DeltaForgeException e) {
        boolean isAnswer = e.code() != ErrorCode.UNAVAILABLE || e instanceof SendAgainException;
        if (last == null && (isAnswer || order.size() == 1)) {
          throw e;
        }
        last = new DeltaForgeException(ErrorCode.UNAVAILABLE, e.getMessage(), e);
        if (isAnswer) {
          break;
        }
      }
    }
    throw Objects.requireNonNull(last);
  }

  private <R> R ask(
      String url, String topic, Object call, Class<R> type, Function<Acceptor, R> here) {
    if (url.equals(HERE)) {
      return here.apply(own.orElseThrow());
    }
    // A leader that is cut off from the storage still shows signs of life, until it is replaced.
    boolean led = servers.get().indexOf(url) == 0;
    return calls.ask(url, topic, call, type, () -> !led || servers.get().indexOf(url) == 0);
  }
}
