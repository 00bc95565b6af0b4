package dev.deltaforge.lifecycle.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.formats.export.ReadableLines;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.protocol.json.Json;
import dev.deltaforge.store.BatchLogComparison;
import dev.deltaforge.store.RollbackTarget;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Privacy;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.State;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Lists what a restored store lacks of an old one that cannot be copied, and writes out what is
 * readable of it. It changes neither store: the operator sends it all again, as ordinary batches.
 */
public record Salvage(Store old, Store restored, Path folder) {
  /** Has the {@link Report}, and is written last. */
  public static final String REPORT = "resend.json";

  /**
   * What to do again on the restored store.
   *
   * @param changes of job and connectors, which come first
   * @param unnamed how many batches before {@code batches} have lost even their ids
   * @param records of the old store's newest version, if published batches are lacking
   */
  public record Report(
      List<String> changes, long unnamed, List<Lacking> batches, List<Records> records) {}

  /**
   * A batch to send again.
   *
   * @param files by input, its lines. Empty if it has none, or only its producer has them all
   * @param withoutRevisits in place of {@code files}, the other lines of a batch that had revisits
   * @param returnsTo for a rollback, the id of the last batch that it kept. Null if that is lost,
   *     or it kept none
   */
  public record Lacking(
      String id,
      String kind,
      List<String> inputs,
      Map<String, String> files,
      Map<String, String> withoutRevisits,
      String returnsTo) {}

  /**
   * The readable records of an input.
   *
   * @param lostKeys the file of the keys whose records are damaged
   * @param lostPartitions those that may have further damaged records
   */
  public record Records(String input, String file, String lostKeys, List<Integer> lostPartitions) {}

  /** Makes the folder, or throws if it holds anything. */
  static void prepare(Path folder) {
    try (Storage storage = Storage.at(folder.toString())) {
      storage.prepare("");
      Usage.require(
          storage.list("").isEmpty(),
          "%s is not empty. Nothing was changed. Give --salvage an empty folder."
              .formatted(folder));
    }
  }

  Report run() {
    try (Storage storage = Storage.at(folder.toString())) {
      Privacy.protect(storage);
    }
    List<String> changes = new ArrayList<>();
    Divergence.findLackingChanges(old, restored, changes::add);
    Map<String, Batch> logged = new HashMap<>();
    Damage.unlessDamaged(old.history()::logged)
        .ifPresent(all -> all.forEach(it -> logged.put(it.id(), it)));
    long unnamed = 0;
    List<Receipt> receipts =
        Damage.unlessDamaged(() -> Divergence.lacking(old, restored)).orElse(null);
    if (receipts == null) {
      long after = Math.max(old.history().lastArchived(), restored.accepted());
      unnamed = after - restored.accepted();
      receipts = Divergence.sentAmong(old.receiptsAfter(after));
    }
    List<Lacking> batches =
        receipts.stream()
            // The restored store's sources read on from their own positions.
            .filter(it -> !it.content().equals(SourceMove.ALONE))
            .map(it -> lacking(it, logged.get(it.id())))
            .toList();
    long published = Damage.unlessDamaged(() -> old.head().inputVersion()).orElse(0L);
    var report =
        new Report(
            changes, unnamed, batches, published > restored.accepted() ? records() : List.of());
    try (Storage storage = Storage.at(folder.toString())) {
      storage.putIfAbsent(REPORT, Json.WIRE.write(report));
    }
    return report;
  }

  /** A batch is written whole or not at all. Clean-up deletes the files of a published one. */
  private Lacking lacking(Receipt receipt, Batch logged) {
    Map<String, String> files = new TreeMap<>();
    var isPartial = new AtomicBoolean();
    if (logged != null && logged.operation() == null) {
      for (Batch share : Batch.byInput(List.of(logged))) {
        Path file = folder.resolve("batch-%s.%s.jsonl".formatted(receipt.number(), share.input()));
        files.put(share.input(), file.toString());
        Consumer<ReadableLines> work =
            lines -> {
              lines.writeParts(share.parts());
              isPartial.compareAndSet(false, lines.hasLeftOutRevisits());
            };
        if (!write(file, share.input(), work)) {
          files.values().forEach(it -> Path.of(it).toFile().delete());
          files.clear();
          break;
        }
      }
    }
    String kind = BatchLogComparison.kindOf(receipt).toString();
    return new Lacking(
        receipt.id(),
        kind,
        receipt.byInput().stream().map(Receipt::input).filter(it -> !it.isEmpty()).toList(),
        isPartial.get() ? Map.of() : files,
        isPartial.get() ? files : Map.of(),
        RollbackTarget.of(receipt).flatMap(it -> idOf(it.inputVersion())).orElse(null));
  }

  private Optional<String> idOf(long number) {
    return Damage.unlessDamaged(() -> old.receiptsAfter(Math.max(0, number - 1)).findFirst())
        .flatMap(found -> found.filter(it -> it.number() == number))
        .map(Receipt::id);
  }

  private List<Records> records() {
    List<Records> all = new ArrayList<>();
    State state = Damage.unlessDamaged(() -> old.state(old.head().number())).orElse(State.EMPTY);
    for (String input : SetNames.inputsIn(state)) {
      Path file = folder.resolve("records.%s.jsonl".formatted(input));
      Path keys = folder.resolve("lost-keys.%s.jsonl".formatted(input));
      List<Integer> partitions = new ArrayList<>();
      try (PrintWriter lost = new PrintWriter(Files.newBufferedWriter(keys))) {
        Consumer<byte[]> note = key -> lost.println(new String(key, UTF_8));
        if (write(file, input, lines -> partitions.addAll(lines.writeRecords(state, note)))) {
          all.add(new Records(input, file.toString(), keys.toString(), partitions));
        }
        if (lost.checkError()) {
          throw new IOException("Cannot write " + keys);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return all;
  }

  /** Returns once the file is durable, or false at damage, which may be to the job's jars too. */
  private boolean write(Path file, String input, Consumer<ReadableLines> work) {
    JobCode job =
        Damage.unlessDamaged(() -> new Deployments(old).declaring(input, Jobs.current(old)))
            .filter(it -> it.hasInput(input))
            .orElse(null);
    if (job == null) {
      return false;
    }
    try (OutputStream out =
            new BufferedOutputStream(
                Files.newOutputStream(
                    file, StandardOpenOption.CREATE_NEW, StandardOpenOption.DSYNC),
                8 << 20);
        ReadableLines lines = new ReadableLines(old, job, input, out)) {
      return Damage.foundBy(() -> work.accept(lines)).isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
